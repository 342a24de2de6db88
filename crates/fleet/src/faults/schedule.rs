//! Seeded fault schedules.
//!
//! A schedule is a sequence of episodes. Each injects up to three faults and then ends them, so
//! any number of nodes may be unavailable for a while. Faults that destroy data hit only a fixed
//! minority of the nodes, since no design keeps a commit whose every copy is lost. A rotation
//! instead damages every node in turn, each once the cluster has healed.

use crate::random::{Random, Stream};
use crate::time::MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The leader at the start of the episode.
    Leader,
    Node(usize),
}

impl Target {
    pub fn get_node_index(self, leader: usize) -> usize {
        if let Self::Node(node) = self { node } else { leader }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill(Target),
    Pause(Target),
    /// Blocks the chosen directions between the target and the other nodes, and optionally
    /// between the target and the clients.
    Isolate {
        target: Target,
        blocks_input: bool,
        blocks_output: bool,
        includes_clients: bool,
    },
    /// Separates the nodes whose bit is set in `side` from the others.
    Partition {
        side: u32,
    },
    /// Blocks responses to clients, which leaves their pushes in doubt.
    DelayResponses,
    /// Adds 120 ms to each round trip of the target.
    SlowLinks(Target),
    /// Blocks both directions between the target and the clients.
    IsolateFromClients(Target),
    KillAll,
    FullDisk(Target),
    ClientFullDisk,
    NodeClockJump {
        target: Target,
        seconds: i64,
    },
    ClientClockJump {
        seconds: i64,
    },
    EmptyDisk(usize),
    /// Replaces the disk with a copy taken before the run.
    OldDisk(usize),
    FlipBytes {
        node: usize,
        seed: u64,
    },
    /// Like `OldDisk` for the whole directory of the node.
    OldNodeDirectory(usize),
    DeleteStoreFiles {
        node: usize,
        seed: u64,
    },
    DamageMigrationResults {
        node: usize,
        seed: u64,
    },
}

impl Fault {
    /// Returns the node whose data this fault destroys, if any.
    pub fn get_damaged_node(self) -> Option<usize> {
        match self {
            Self::EmptyDisk(node)
            | Self::OldDisk(node)
            | Self::OldNodeDirectory(node)
            | Self::FlipBytes { node, .. }
            | Self::DeleteStoreFiles { node, .. }
            | Self::DamageMigrationResults { node, .. } => Some(node),
            _ => None,
        }
    }

    /// Returns the name under which reports count this fault.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Kill(_) => "kill",
            Self::Pause(_) => "pause",
            Self::Isolate { blocks_input: true, blocks_output: true, .. } => "isolation",
            Self::Isolate { .. } => "one-way isolation",
            Self::Partition { .. } => "partition",
            Self::DelayResponses => "delayed responses",
            Self::SlowLinks(_) => "slow links",
            Self::IsolateFromClients(_) => "isolation from clients",
            Self::KillAll => "kill of all nodes",
            Self::FullDisk(_) => "full disk of a node",
            Self::ClientFullDisk => "full disk of clients",
            Self::NodeClockJump { .. } => "clock jump of a node",
            Self::ClientClockJump { .. } => "clock jump of clients",
            Self::EmptyDisk(_) => "empty disk",
            Self::OldDisk(_) => "old disk",
            Self::FlipBytes { .. } => "flipped bytes",
            Self::OldNodeDirectory(_) => "old node directory",
            Self::DeleteStoreFiles { .. } => "deleted store files",
            Self::DamageMigrationResults { .. } => "damaged migration result",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Episode {
    /// From the start of the run.
    pub offset: u64,
    pub duration: u64,
    pub faults: Vec<Fault>,
    /// Whether the episode is delayed until all earlier damage is repaired.
    pub needs_healed_cluster: bool,
}

/// Returns episodes that end within `run_duration`, with faults from `draw_faults`.
fn create_episodes(
    random: &mut Random,
    run_duration: u64,
    mut draw_faults: impl FnMut(&mut Random) -> Vec<Fault>,
) -> Vec<Episode> {
    let (mut episodes, mut offset) = (Vec::new(), 0);
    loop {
        offset += 200 * MILLISECOND + random.draw_below(900 * MILLISECOND);
        let duration = 100 * MILLISECOND + random.draw_below(1400 * MILLISECOND);
        if offset + duration > run_duration {
            return episodes;
        }
        episodes.push(Episode {
            offset,
            duration,
            faults: draw_faults(random),
            needs_healed_cluster: false,
        });
        offset += duration;
    }
}

pub fn create_schedule(seed: u64, node_count: usize, run_duration: u64) -> Vec<Episode> {
    let mut random = Random::new(seed, Stream::Faults, node_count as u64);
    let first_victim = random.draw_below(node_count as u64) as usize;
    let victims: Vec<usize> =
        (0..node_count / 2).map(|i| (first_victim + i) % node_count).collect();
    let mut episodes = create_episodes(&mut random, run_duration, |random| {
        let fault_count = if random.draw_bool(0.3) { 2 } else { 1 };
        (0..fault_count).map(|_| draw_fault(random, node_count, &victims)).collect()
    });
    for episode in &mut episodes {
        episode.faults.extend(random.draw_bool(0.08).then_some(Fault::ClientFullDisk));
    }
    for episode in &mut episodes {
        let (node, seed) = (*random.choose_item(&victims), random.draw_u64());
        let faults = list_disk_faults(node, seed);
        // `draw_fault` covers the first three.
        episode.faults.extend(faults[3..].iter().filter(|_| random.draw_bool(0.08)));
    }
    episodes
}

fn list_disk_faults(node: usize, seed: u64) -> [Fault; 6] {
    [
        Fault::EmptyDisk(node),
        Fault::OldDisk(node),
        Fault::FlipBytes { node, seed },
        Fault::OldNodeDirectory(node),
        Fault::DeleteStoreFiles { node, seed },
        Fault::DamageMigrationResults { node, seed },
    ]
}

/// Returns episodes that damage the disk of each node in turn, twice, at even intervals.
pub fn create_rotation_schedule(seed: u64, node_count: usize, run_duration: u64) -> Vec<Episode> {
    let mut random = Random::new(seed, Stream::Faults, node_count as u64);
    let episode_count = 2 * node_count;
    let create_episode = |index: usize| {
        let faults = list_disk_faults(index % node_count, random.draw_u64());
        // One kind of fault in each round tends to destroy the same data on every node.
        let kind = (seed as usize + index / node_count * 3) % faults.len();
        Episode {
            offset: run_duration * index as u64 / episode_count as u64,
            duration: 100 * MILLISECOND,
            faults: vec![faults[kind]],
            needs_healed_cluster: true,
        }
    };
    (0..episode_count).map(create_episode).collect()
}

/// Returns episodes that separate the leader from its peers but not from clients. That exposes
/// a leader that answers without a quorum.
pub fn create_isolation_schedule(seed: u64, run_duration: u64) -> Vec<Episode> {
    let isolation = Fault::Isolate {
        target: Target::Leader,
        blocks_input: true,
        blocks_output: true,
        includes_clients: false,
    };
    create_episodes(&mut Random::new(seed, Stream::Faults, 0), run_duration, |_| vec![isolation])
}

fn draw_fault(random: &mut Random, node_count: usize, victims: &[usize]) -> Fault {
    let node = random.draw_below(node_count as u64) as usize;
    let target = if random.draw_bool(0.6) { Target::Leader } else { Target::Node(node) };
    let victim = *random.choose_item(victims);
    let seconds = *random.choose_item(&[-86_400, -3600, -5, 5, 3600, 86_400]);
    match random.draw_below(16) {
        0 | 1 => Fault::Kill(target),
        2 | 3 => Fault::Pause(target),
        4..=6 => {
            let directions = [(true, true), (true, false), (false, true)];
            let (blocks_input, blocks_output) = *random.choose_item(&directions);
            let includes_clients = random.draw_bool(0.4);
            Fault::Isolate { target, blocks_input, blocks_output, includes_clients }
        }
        7 => Fault::Partition { side: 1 + random.draw_below((1 << node_count) - 2) as u32 },
        8 => Fault::DelayResponses,
        9 => Fault::KillAll,
        10 => Fault::FullDisk(target),
        11 => Fault::NodeClockJump { target, seconds },
        12 => Fault::ClientClockJump { seconds },
        13 => Fault::EmptyDisk(victim),
        14 => Fault::OldDisk(victim),
        _ => Fault::FlipBytes { node: victim, seed: random.draw_u64() },
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::time::SECOND;

    #[test]
    fn schedules_cover_every_fault_and_destroy_data_on_a_minority_only() {
        for node_count in [3, 5] {
            let mut kinds = HashSet::new();
            for seed in 0..100 {
                let schedule = create_schedule(seed, node_count, 8 * SECOND);
                assert_eq!(schedule, create_schedule(seed, node_count, 8 * SECOND));
                let mut victims = HashSet::new();
                for fault in schedule.iter().flat_map(|episode| &episode.faults) {
                    kinds.insert(std::mem::discriminant(fault));
                    victims.extend(fault.get_damaged_node());
                }
                assert!(2 * victims.len() < node_count, "seed {seed}");
            }
            assert_eq!(kinds.len(), 16);
        }
    }
}
