//! The administrator's side of a run: advancing the remote, and preparing versions ahead.

use anyhow::{Result, bail, ensure};

use super::host::Host;
use super::recorded_clone::RecordedClone;
use crate::dataset::schema::FINAL_VERSION;
use crate::files::copy_directory;
use crate::product::{Interruption, convert_path};
use crate::record::Outcome;
use crate::time::{MILLISECOND, SECOND, convert_to_seconds, get_time, retry_until, sleep_until};
use crate::workload::edit::format_read_query;

const RETRY_INTERVAL: u64 = 100 * MILLISECOND;
/// Each attempt to kill a migrator halves the delay of the previous one.
const KILL_ATTEMPT_COUNT: u32 = 8;

impl Host {
    /// Returns the index of the administrator's clone. The indexes after it are not agents either.
    pub(super) fn get_admin_index(&self) -> u32 {
        self.config.workload.get_agent_count()
    }

    /// Advances the remote through each version at its scheduled time.
    pub(super) fn run_rollout(&self, start_time: u64) -> Result<()> {
        let (workload, deadline) = (&self.config.workload, self.config.get_deadline(start_time));
        let mut admin = self.open_clone(self.get_admin_index(), 1);
        let directory = self.config.get_migration_directory();
        let directory = convert_path(&directory)?;
        let execute_with_retries = |admin: &RecordedClone, arguments: &[&str]| {
            retry_until(deadline, RETRY_INTERVAL, || admin.product.execute_command(arguments))
        };
        let mut build_time = workload.build_seconds * SECOND;
        sleep_until(start_time + (workload.steady_seconds * SECOND).saturating_sub(build_time))?;
        for version in 2..=FINAL_VERSION {
            let target = version.to_string();
            execute_with_retries(&admin, &["pull"])?;
            execute_with_retries(&admin, &["migrate", "--from", directory, "--to", &target])?;
            admin.version = version;
            if workload.is_staged {
                execute_with_retries(&admin, &["push", "--upgrade", "--stage"])?;
                self.progress.print_message(format_args!("Version {version} is staged"));
            }
            sleep_until(
                start_time + workload.get_switch_offset(version).saturating_sub(build_time),
            )?;
            build_time = 0;
            let outcome = retry_until(deadline, RETRY_INTERVAL, || {
                let outcome = admin.switch_remote()?;
                ensure!(!outcome.is_indeterminate(), "`push --upgrade` failed: {outcome:?}");
                Ok(outcome)
            })?;
            ensure!(outcome.is_success(), "`push --upgrade` to {version} failed: {outcome:?}");
            let name = workload.profile.list_migrations()[version as usize - 1].0;
            self.progress
                .print_message(format_args!("The remote is at version {version} ({name})"));
        }
        Ok(())
    }

    /// Builds each staged version in the store of `agent`, through a temporary clone.
    pub(super) fn prepare_versions(&self, start_time: u64, agent: u32) -> Result<()> {
        let (config, workload) = (&self.config, &self.config.workload);
        let Some(store) = config.get_store_directory(agent) else { return Ok(()) };
        let directory = config.work_directory.join(format!("clones/preparer-{agent}"));
        for version in 2..=FINAL_VERSION {
            let switch_time = start_time + workload.get_switch_offset(version);
            if directory.exists() {
                // A power loss has interrupted the previous clone.
                std::fs::remove_dir_all(&directory)?;
            }
            sleep_until(switch_time - workload.get_rollout_duration() / 8)?;
            let clone =
                self.product.create_clone(&config.database_url, &directory, Some(&store))?;
            // This host cannot tell when the version is staged, so it repeats the command
            // until the switch. Preparation is optional, so a failure is only reported.
            let mut result = Ok(());
            while get_time() < switch_time {
                result = clone.execute_command(&["migrate", "--prepare"]);
                sleep_until(
                    switch_time.min(get_time() + SECOND.max(workload.get_duration() / 40)),
                )?;
            }
            if let Err(error) = result {
                self.progress.print_message(format_args!("{}: {error}", store.display()));
            }
            std::fs::remove_dir_all(&directory)?;
        }
        Ok(())
    }

    /// Runs the rekey on copies of one clone with a private store: once to its end, and once
    /// killed and resumed. Both hold the same commits, so the checker requires equal roots.
    pub(super) fn interrupt_migration(&self, start_time: u64) -> Result<()> {
        let read_query = format_read_query(&self.config.workload.create_dataset(), 0);
        let directory = self.config.get_migration_directory();
        let from_option = ["--from", convert_path(&directory)?];
        let options = [&from_option[..], &["--to", "2"]].concat();
        let template_index = self.get_admin_index() + 1;
        let copy_template = |index: u32| {
            let [template, copy] =
                [template_index, index].map(|i| self.config.get_clone_directory(i));
            copy_directory(&template, &copy)?;
            anyhow::Ok(self.open_clone(index, 1))
        };
        let finish_migration = |clone: &mut RecordedClone| {
            let start = get_time();
            retry_until(self.config.get_deadline(start_time), RETRY_INTERVAL, || {
                let (outcome, _) = clone.run_migration(&options, None)?;
                ensure!(outcome.is_success(), "`migrate` failed: {outcome:?}");
                Ok(())
            })?;
            let duration = get_time() - start;
            clone.refresh_version()?;
            clone.rerun_migration(&from_option, &read_query).map(|()| duration)
        };
        sleep_until(start_time + self.config.workload.get_duration() / 16)?;
        let duration = finish_migration(&mut copy_template(template_index + 1)?)?;
        for attempt in 1..=KILL_ATTEMPT_COUNT {
            let mut clone = copy_template(template_index + 1 + attempt)?;
            let delay = duration >> attempt;
            // A migrator that a full disk stops at once is no attempt to kill one.
            let outcome =
                retry_until(self.config.get_deadline(start_time), RETRY_INTERVAL, || {
                    let (outcome, _) =
                        clone.run_migration(&options, Some(Interruption::Kill { delay }))?;
                    ensure!(!outcome.is_transient_error(), "`migrate` failed: {outcome:?}");
                    Ok(outcome)
                })?;
            if outcome == Outcome::Killed {
                clone.refresh_version()?;
                clone.read_state(&read_query)?;
                self.progress.print_message(format_args!(
                    "Killed a migrator {:.2} s into a {:.2} s rekey; its clone is readable at \
                     version {}. Resuming it",
                    convert_to_seconds(delay),
                    convert_to_seconds(duration),
                    clone.version
                ));
                return finish_migration(&mut clone).map(drop);
            }
        }
        bail!("the migrator finished before each of {KILL_ATTEMPT_COUNT} attempts to kill it")
    }
}
