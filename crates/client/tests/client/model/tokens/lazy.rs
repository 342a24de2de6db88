//! Runs each history with full and with lazy clones, as `model::lazy` does.

use super::super::lazy::{compare_clone_kinds, move_first_line_to_end};
use super::super::seeds::{list_seeds, run_seeds};
use super::generator::Generator;
use super::runner::run_history;

#[test]
fn lazy_clones_give_the_results_of_full_ones() {
    run_seeds(list_seeds("ANABRANCH_TOKEN_SEEDS", 0..48, &[]), |seed| {
        compare_clone_kinds(seed, move || {
            let (mut generator, mut transcript, mut line_count) =
                (Generator::new(seed), Vec::new(), 0);
            let result = run_history(|runner| {
                transcript.extend(runner.transcript.iter().skip(line_count).cloned());
                line_count = runner.transcript.len();
                transcript.push(format!("{:?}", runner.get_user().clone.get_root().0));
                generator.draw_step(runner)
            });
            let end = result.map_or_else(|it| move_first_line_to_end(&it), |it| format!("{it:?}"));
            format!("{}\n{end}", transcript.join("\n"))
        })
    });
}
