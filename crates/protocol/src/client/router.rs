//! Chooses the node for the next attempt of a call.
//!
//! A silent node costs a whole silence timeout, so it is avoided for a while, even when a redirect names
//! it. A follower stops naming a failed leader sooner than a client gives up on it. If it still names
//! that leader, only this client cannot reach it, and the follower relays the requests.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant, SystemTime};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::NodeRole;

const SILENT_NODE_DELAY: Duration = Duration::from_secs(1);
/// A follower stops naming a leader that refuses connections well within this time.
const RELAY_DELAY: Duration = Duration::from_millis(100);
/// A relay is used for as long as the leader has been unreachable, within these bounds.
const MIN_RELAY_DURATION: Duration = Duration::from_secs(2);
const MAX_RELAY_DURATION: Duration = Duration::from_secs(300);
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// Among this many nodes, a second connection costs a client more than its fetches cost the leader.
const MAX_UNSPREAD_NODE_COUNT: usize = 3;
/// How often the node for background requests is chosen again.
const ROLE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// For this long after a failure, a node is a later choice for background requests. It comes after the
/// leader only if it did not answer: a short stall fails the requests of all its clients at once.
const FAILED_NODE_DELAY: Duration = Duration::from_secs(30);

/// The nodes that can answer a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Target {
    Leader,
    AnyNode,
    /// Any node, for the fetches of a lazy clone, which are too many for the leader alone.
    Reader,
    /// Any node, for subscriptions and downloads: a replica, or else a follower.
    Background,
}

/// A route to a leader that the client cannot reach itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// The node that passes the requests on.
    pub address: String,
    /// The unreachable leader.
    pub leader_address: String,
    /// When a connection to that leader first failed.
    failure_time: SystemTime,
    /// When the leader is tried directly again.
    expiry_time: SystemTime,
}

pub(super) struct Router {
    addresses: Vec<String>,
    /// The index in `addresses` of the node that serves reads, and writes if no leader is known.
    current_index: usize,
    /// The index of the node that serves fetches, if that is not the one that serves other reads.
    reader_index: Option<usize>,
    /// The same for background requests.
    background_index: Option<usize>,
    /// The indexes of all nodes, the best for background requests first. Empty until the roles are known.
    background_order: Vec<usize>,
    role_refresh_time: Option<Instant>,
    /// Orders equally suitable nodes, differently for each client.
    node_order: RandomState,
    /// The time of the last failure of each listed node.
    failure_times: Vec<Option<Instant>>,
    connection_failure_times: Vec<Option<Instant>>,
    leader: Option<String>,
    /// Each silent node, with the time until which it is avoided.
    silent_nodes: Vec<(String, Instant)>,
    /// The last leader to which no connection worked, with the time of the first such failure.
    unreachable_leader: Option<(String, SystemTime)>,
    relay: Option<Relay>,
    overload_time: Option<Instant>,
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
            background_index: None,
            background_order: Vec::new(),
            role_refresh_time: None,
            node_order: RandomState::new(),
            failure_times: vec![None; addresses.len()],
            connection_failure_times: vec![None; addresses.len()],
            leader,
            silent_nodes: Vec::new(),
            unreachable_leader: None,
            relay: None,
            overload_time: None,
        }
    }

    pub fn get_leader(&self) -> Option<String> {
        self.leader.clone()
    }

    /// Takes the listed `address` for the leader, unless this router knows one or has failed to reach one.
    pub fn adopt_leader(&mut self, address: &str) {
        if self.leader.is_none() && self.unreachable_leader.is_none() {
            self.leader = self.find_index(address).map(|_| address.to_owned());
        }
    }

    pub fn get_relay(&self) -> Option<Relay> {
        self.relay.clone()
    }

    /// Uses `relay` unless this router has a later one. Its node must be listed.
    pub fn adopt_relay(&mut self, relay: Relay) {
        let Some(index) = self.find_index(&relay.address) else { return };
        if self.relay.as_ref().is_none_or(|own| own.expiry_time < relay.expiry_time) {
            self.unreachable_leader = Some((relay.leader_address.clone(), relay.failure_time));
            (self.current_index, self.relay) = (index, Some(relay));
        }
    }

    /// Returns the relay through which the next attempt must reach its `target`, if there is one.
    pub fn find_relay(&self, target: Target) -> Option<Relay> {
        // The upper bound covers a wall clock that was set back.
        let is_current = |relay: &&Relay| {
            let remaining = relay.expiry_time.duration_since(SystemTime::now());
            target == Target::Leader && remaining.is_ok_and(|time| time <= MAX_RELAY_DURATION)
        };
        self.relay.as_ref().filter(is_current).cloned()
    }

    pub fn select_node(&mut self, target: Target) -> String {
        self.silent_nodes.retain(|(_, until)| Instant::now() < *until);
        let is_usable = |address| self.silent_nodes.iter().all(|(silent, _)| silent != address);
        let leader = self.leader.as_ref().filter(|_| target == Target::Leader);
        if let Some(leader) = leader.filter(|leader| is_usable(*leader)) {
            return leader.clone();
        }
        let count = self.addresses.len();
        let separate_index = match target {
            Target::Reader => self.reader_index.as_mut(),
            Target::Background => self.background_index.as_mut(),
            Target::Leader | Target::AnyNode => None,
        };
        let selected_index = separate_index.unwrap_or(&mut self.current_index);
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

    /// Returns whether the caller should fetch the argument of [`Self::record_roles`] now.
    pub fn begin_role_refresh(&mut self) -> bool {
        let is_due = self.addresses.len() > 1
            && self.role_refresh_time.is_none_or(|time| time.elapsed() >= ROLE_REFRESH_INTERVAL);
        if is_due {
            self.role_refresh_time = Some(Instant::now());
        }
        is_due
    }

    /// Chooses the listed node for background requests. The same roles give the same choice.
    pub fn record_roles(&mut self, members: &[(String, NodeRole)]) {
        let get_rank = |&index: &usize| {
            let role = members.iter().find(|(address, _)| *address == self.addresses[index]);
            let role_rank = match role {
                Some((_, NodeRole::Learner)) => 0,
                Some((_, NodeRole::Leader)) => 2,
                // The URL may name a node by another address than its peers do.
                Some(_) | None => 1,
            };
            let [is_unreachable, has_failed] =
                [&self.connection_failure_times, &self.failure_times].map(|times| {
                    times[index].is_some_and(|time| time.elapsed() < FAILED_NODE_DELAY)
                });
            let is_leader = matches!(role, Some((_, NodeRole::Leader)));
            (is_unreachable, is_leader, has_failed, role_rank, self.node_order.hash_one(index))
        };
        let mut order = Vec::from_iter(0..self.addresses.len());
        order.sort_by_cached_key(get_rank);
        (self.background_index, self.background_order) = (order.first().copied(), order);
    }

    pub fn record_success(&mut self, address: &str, target: Target) {
        if target == Target::Leader {
            (self.leader, self.unreachable_leader) = (Some(address.to_owned()), None);
            self.relay = None;
            // Reads then reuse the leader's connection, unless the URL lists only other nodes.
            self.current_index = self.find_index(address).unwrap_or(self.current_index);
        }
    }

    pub fn record_redirect(&mut self, address: &str, leader: Option<String>) {
        self.leave_node(address);
        self.leader = leader;
        let now = SystemTime::now();
        if let Some((leader_address, failure_time)) = self.unreachable_leader.clone()
            && self.leader.as_ref() == Some(&leader_address)
            && leader_address != address
            && let Ok(elapsed) = now.duration_since(failure_time)
            && elapsed >= RELAY_DELAY
        {
            let expiry_time = now + elapsed.clamp(MIN_RELAY_DURATION, MAX_RELAY_DURATION);
            let address = address.to_owned();
            self.adopt_relay(Relay { address, leader_address, failure_time, expiry_time });
        }
    }

    /// Returns whether a node has recently reported that it is overloaded.
    pub fn is_remote_overloaded(&self) -> bool {
        self.overload_time.is_some_and(|time| time.elapsed() < OVERLOAD_DURATION)
    }

    /// An overloaded leader may have seemed unreachable, but a relay would only add to its work.
    pub fn record_overload(&mut self) {
        self.overload_time = Some(Instant::now());
        if let Some(relay) = self.relay.take() {
            self.silent_nodes.retain(|(address, _)| *address != relay.leader_address);
            (self.leader, self.unreachable_leader) = (Some(relay.leader_address), None);
        }
    }

    /// Like [`Self::record_failure`], for a node that did not answer at all.
    pub fn record_connection_failure(&mut self, address: &str, is_silent: bool) {
        // A silent attempt has already taken longer than the delay.
        let failure_time = SystemTime::now() - RELAY_DELAY * u32::from(is_silent);
        // An outage of all nodes must not count as time in which a relay would have helped.
        if let Some((_, time)) = self.unreachable_leader.as_mut().filter(|it| it.0 != address) {
            *time = (*time).max(SystemTime::now() - MIN_RELAY_DURATION);
        }
        if self.leader.as_deref() == Some(address) {
            self.unreachable_leader.take_if(|(known, _)| known != address);
            self.unreachable_leader.get_or_insert((address.to_owned(), failure_time));
        }
        if let Some(index) = self.find_index(address) {
            self.connection_failure_times[index] = Some(Instant::now());
        }
        self.record_failure(address, is_silent);
    }

    pub fn record_failure(&mut self, address: &str, is_silent: bool) {
        self.leave_node(address);
        if let Some(index) = self.find_index(address) {
            self.failure_times[index] = Some(Instant::now());
            if self.reader_index == Some(index) {
                self.select_next_reader();
            }
            if self.background_index == Some(index) {
                let mut order = self.background_order.iter().copied().cycle();
                self.background_index =
                    order.by_ref().find(|&it| it == index).and_then(|_| order.next());
            }
        }
        if is_silent {
            self.silent_nodes.push((address.to_owned(), Instant::now() + SILENT_NODE_DELAY));
        }
    }

    /// Sends the next request for the leader to another node than `address`.
    fn leave_node(&mut self, address: &str) {
        self.leader.take_if(|leader| leader == address);
        self.relay.take_if(|relay| relay.address == address);
        if self.addresses[self.current_index] == address {
            self.current_index = (self.current_index + 1) % self.addresses.len();
        }
    }

    fn find_index(&self, address: &str) -> Option<usize> {
        self.addresses.iter().position(|listed| listed == address)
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
        router.record_redirect("b:1", Some("c:1".into()));
        assert_eq!(router.find_relay(Target::Leader), None);
        router.record_redirect("b:1", Some("a:1".into()));
        assert_eq!(router.find_relay(Target::Leader).unwrap().address, "b:1");
        assert_eq!(router.find_relay(Target::AnyNode), None);
        router.record_redirect("b:1", None);
        assert_eq!(router.find_relay(Target::Leader), None);
    }

    #[test]
    fn relay_is_adopted_by_another_client_and_lasts_as_long_as_the_failure_has() {
        let mut router = create_router("a:1");
        router.record_connection_failure("a:1", true);
        router.record_redirect("b:1", Some("a:1".into()));
        let mut relay = router.get_relay().unwrap();
        let mut other = create_router("a:1");
        other.adopt_relay(Relay { address: "unlisted:1".into(), ..relay.clone() });
        assert_eq!(other.get_relay(), None);
        other.adopt_relay(relay.clone());
        assert_eq!(other.find_relay(Target::Leader).as_ref(), Some(&relay));
        assert_eq!(other.select_node(Target::AnyNode), "b:1");

        let age = Duration::from_secs(100);
        (relay.failure_time, relay.expiry_time) =
            (relay.failure_time - age, relay.expiry_time - age);
        let mut later = create_router("a:1");
        later.adopt_relay(relay);
        assert_eq!(later.find_relay(Target::Leader), None);
        later.record_connection_failure("a:1", true);
        later.record_redirect("b:1", Some("a:1".into()));
        assert!(later.get_relay().unwrap().expiry_time > SystemTime::now() + age / 2);
        later.record_success("a:1", Target::Leader);
        assert_eq!(later.get_relay(), None);
    }

    #[test]
    fn background_requests_prefer_replicas_and_then_followers() {
        use NodeRole::{Follower, Leader, Learner};
        let list_choices = |roles: [NodeRole; 3], failed_address: &str| {
            let choose_node = |_| {
                let mut router = create_router("a:1");
                router.record_failure(failed_address, false);
                let members = Vec::from_iter(router.addresses.iter().cloned().zip(roles));
                router.record_roles(&members);
                router.select_node(Target::Background)
            };
            Vec::from_iter(std::collections::BTreeSet::from_iter((0..100).map(choose_node)))
        };
        assert_eq!(list_choices([Leader, Follower, Follower], ""), ["b:1", "c:1"]);
        assert_eq!(list_choices([Leader, Follower, Learner], ""), ["c:1"]);
        assert_eq!(list_choices([Leader, Follower, Learner], "c:1"), ["b:1"]);
    }

    #[test]
    fn background_requests_reach_the_leader_only_while_no_follower_answers() {
        use NodeRole::{Follower, Leader};
        for _ in 0..20 {
            let mut router = create_router("a:1");
            let roles = [Leader, Follower, Follower];
            let members = Vec::from_iter(router.addresses.iter().cloned().zip(roles));
            router.record_roles(&members);
            let mut fail_request = || {
                let address = router.select_node(Target::Background);
                router.record_failure(&address, false);
                address
            };
            let addresses = [fail_request(), fail_request()];
            assert!(addresses[0] != addresses[1] && !addresses.contains(&"a:1".into()));
            assert_eq!(router.select_node(Target::Background), "a:1");
            router.record_roles(&members);
            assert_ne!(router.select_node(Target::Background), "a:1");
            addresses.iter().for_each(|address| router.record_connection_failure(address, false));
            router.record_roles(&members);
            assert_eq!(router.select_node(Target::Background), "a:1");
        }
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
