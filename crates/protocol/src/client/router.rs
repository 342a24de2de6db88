//! Chooses the node for the next attempt of a call.
//!
//! A silent node costs a whole silence timeout, and its peers go on naming it as the leader until
//! they elect another. It is therefore avoided for a while, even when a redirect names it. If they go on
//! naming it, only this client cannot reach it, and one of them relays the requests.

use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

const SILENT_NODE_DELAY: Duration = Duration::from_secs(1);
/// A node stops naming a failed leader well within this time.
const RELAY_DELAY: Duration = Duration::from_secs(1);
/// The time after which the leader is tried directly again.
const RELAY_DURATION: Duration = Duration::from_secs(30);
/// Among this many nodes, a second connection costs a client more than its fetches cost the leader.
const MAX_UNSPREAD_NODE_COUNT: usize = 3;

/// The nodes that can answer a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Target {
    Leader,
    AnyNode,
    /// Any node, for the fetches of a lazy clone, which are too many for the leader alone.
    Reader,
}

pub(super) struct Router {
    addresses: Vec<String>,
    /// The index in `addresses` of the node that serves reads, and writes if no leader is known.
    current_index: usize,
    /// The index of the node that serves fetches, if that is not the one that serves other reads.
    reader_index: Option<usize>,
    leader: Option<String>,
    /// Each silent node, with the time until which it is avoided.
    silent_nodes: Vec<(String, Instant)>,
    /// The last leader to which no connection worked, with the time of the first such failure.
    unreachable_leader: Option<(String, Instant)>,
    /// The node that relays requests to that leader, with the time until which it does.
    relay: Option<(String, Instant)>,
}

impl Router {
    pub fn new(addresses: &[String], leader: Option<String>) -> Self {
        let leader_index = addresses.iter().position(|address| Some(address) == leader.as_ref());
        let follower_indexes = (0..addresses.len()).filter(|&index| Some(index) != leader_index);
        let reader_index = follower_indexes.choose(&mut rand::rng());
        Self {
            addresses: addresses.to_vec(),
            reader_index: reader_index.filter(|_| addresses.len() > MAX_UNSPREAD_NODE_COUNT),
            current_index: leader_index.unwrap_or_else(|| rand::random_range(0..addresses.len())),
            leader,
            silent_nodes: Vec::new(),
            unreachable_leader: None,
            relay: None,
        }
    }

    pub fn get_leader(&self) -> Option<String> {
        self.leader.clone()
    }

    /// Returns the node through which the next attempt must reach its `target`, if there is one.
    pub fn find_relay(&mut self, target: Target) -> Option<String> {
        self.relay.take_if(|(_, until)| Instant::now() >= *until);
        self.relay.as_ref().filter(|_| target == Target::Leader).map(|(address, _)| address.clone())
    }

    pub fn select_node(&mut self, target: Target) -> String {
        self.silent_nodes.retain(|(_, until)| Instant::now() < *until);
        let is_usable = |address| self.silent_nodes.iter().all(|(silent, _)| silent != address);
        let leader = self.leader.as_ref().filter(|_| target == Target::Leader);
        if let Some(leader) = leader.filter(|leader| is_usable(*leader)) {
            return leader.clone();
        }
        let count = self.addresses.len();
        let reader_index = self.reader_index.as_mut().filter(|_| target == Target::Reader);
        let selected_index = reader_index.unwrap_or(&mut self.current_index);
        let mut indexes = (0..count).map(|offset| (*selected_index + offset) % count);
        let usable_index = indexes.find(|&index| is_usable(&self.addresses[index]));
        *selected_index = usable_index.unwrap_or(*selected_index);
        self.addresses[*selected_index].clone()
    }

    /// Makes the next listed node serve fetches.
    pub fn select_next_reader(&mut self) {
        let index = self.reader_index.as_mut().unwrap_or(&mut self.current_index);
        *index = (*index + 1) % self.addresses.len();
    }

    pub fn record_success(&mut self, address: &str, target: Target) {
        if target == Target::Leader {
            (self.leader, self.unreachable_leader) = (Some(address.to_owned()), None);
            // Reads then reuse the leader's connection, unless the URL lists only other nodes.
            let index = self.addresses.iter().position(|listed| listed == address);
            self.current_index = index.unwrap_or(self.current_index);
        }
    }

    pub fn record_redirect(&mut self, address: &str, leader: Option<String>) {
        self.record_failure(address, false);
        self.leader = leader.filter(|leader| leader != address);
        if let Some((unreachable, since)) = &self.unreachable_leader
            && self.leader.as_ref() == Some(unreachable)
            && since.elapsed() >= RELAY_DELAY
        {
            self.relay = Some((address.to_owned(), Instant::now() + RELAY_DURATION));
        }
    }

    /// Like [`Self::record_failure`], for a node that did not answer at all.
    pub fn record_connection_failure(&mut self, address: &str, is_silent: bool) {
        if self.leader.as_deref() == Some(address) {
            self.unreachable_leader.take_if(|(known, _)| known != address);
            self.unreachable_leader.get_or_insert((address.to_owned(), Instant::now()));
        }
        self.record_failure(address, is_silent);
    }

    pub fn record_failure(&mut self, address: &str, is_silent: bool) {
        self.leader.take_if(|leader| leader == address);
        self.relay.take_if(|(relay, _)| relay == address);
        for index in self.reader_index.iter_mut().chain([&mut self.current_index]) {
            if self.addresses[*index] == address {
                *index = (*index + 1) % self.addresses.len();
            }
        }
        if is_silent {
            self.silent_nodes.push((address.to_owned(), Instant::now() + SILENT_NODE_DELAY));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_router(leader: &str) -> Router {
        Router::new(&["a:1", "b:1", "c:1"].map(String::from), Some(leader.into()))
    }

    #[test]
    fn redirect_to_a_silent_node_is_not_followed() {
        let mut router = create_router("a:1");
        assert_eq!(router.select_node(Target::Leader), "a:1");
        router.record_failure("a:1", true);
        router.silent_nodes[0].1 += Duration::from_secs(3600);
        for expected in ["b:1", "c:1", "b:1"] {
            assert_eq!(router.select_node(Target::Leader), expected);
            router.record_redirect(expected, Some("a:1".into()));
        }
        router.record_redirect("c:1", Some("b:1".into()));
        assert_eq!(router.select_node(Target::Leader), "b:1");
    }

    #[test]
    fn leader_that_only_its_peers_reach_is_called_through_one_of_them() {
        let mut router = create_router("a:1");
        router.record_connection_failure("a:1", true);
        router.unreachable_leader.as_mut().unwrap().1 -= RELAY_DELAY;
        router.record_redirect("b:1", Some("c:1".into()));
        assert_eq!(router.find_relay(Target::Leader), None);
        router.record_redirect("b:1", Some("a:1".into()));
        assert_eq!(router.find_relay(Target::Leader).as_deref(), Some("b:1"));
        assert_eq!(router.find_relay(Target::AnyNode), None);
        router.record_redirect("b:1", None);
        assert_eq!(router.find_relay(Target::Leader), None);
    }

    #[test]
    fn fetches_leave_the_leader_only_among_more_than_three_nodes() {
        assert_eq!(create_router("a:1").select_node(Target::Reader), "a:1");
        let addresses = ["a:1", "b:1", "c:1", "d:1"].map(String::from);
        let mut readers = std::collections::BTreeSet::new();
        for _ in 0..200 {
            let mut router = Router::new(&addresses, Some("a:1".into()));
            router.record_success("a:1", Target::Leader);
            let reader = router.select_node(Target::Reader);
            assert_eq!(router.select_node(Target::AnyNode), "a:1");
            router.record_failure(&reader, false);
            assert_ne!(router.select_node(Target::Reader), reader);
            readers.insert(reader);
        }
        assert!(readers.iter().eq(&addresses[1..]));
    }

    #[test]
    fn reads_stay_on_listed_nodes() {
        let mut router = create_router("d:1");
        assert_eq!(router.select_node(Target::Leader), "d:1");
        router.record_success("d:1", Target::Leader);
        assert_ne!(router.select_node(Target::AnyNode), "d:1");
    }
}
