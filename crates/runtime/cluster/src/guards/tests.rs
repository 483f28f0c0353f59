//! Replicas that restart with other terms, and hand their guards to each other.

use super::*;

const DAYS: u64 = 2_592_000;
const NOTES: Expiring = Expiring::IdleKeys(7);

fn terms(version: Version, promise: Promise, setting: Option<(&str, String)>) -> Terms {
    let name = setting.as_ref().map(|(name, _)| (name.to_string(), String::new()));
    let term = Term { guard: "guard".into(), subject: "notes".into(), promise, setting: name };
    Terms { version, all: vec![term] }.with_settings(|_| Some(setting.clone()?.1))
}

fn literal(version: Version, seconds: u64) -> Terms {
    terms(version, Promise::Seconds(NOTES, seconds), None)
}

fn setting(version: Version, seconds: u64) -> Terms {
    terms(version, Promise::Seconds(NOTES, 1), Some(("keep", seconds.to_string())))
}

fn issuer(value: &str) -> Terms {
    terms(1, Promise::Issuer(String::new()), Some(("issuer", value.into())))
}

struct Replicas([(Memory, Terms, Consents); 3]);

impl Replicas {
    fn serving(terms: Terms) -> Replicas {
        let mut replicas = Replicas(Default::default());
        replicas.restart_all(terms, "");
        replicas
    }

    /// Gives the words of the replica's shortfalls, once all have heard of its start and have stated their terms again.
    fn restart(&mut self, replica: usize, terms: Terms, consent: &str) -> String {
        (self.0[replica].1, self.0[replica].2) = (terms, Consents(vec![consent.into()]));
        for index in [replica, 0, 1, 2, 0, 1] {
            let all = self.guards();
            let (memory, terms, consents) = &mut self.0[index];
            memory.guards.join(&all);
            memory.state(terms, consents, None);
        }
        let (memory, terms, consents) = &self.0[replica];
        Shortfall::lines(&memory.guards.shortfalls(terms, consents)).concat()
    }

    fn restart_all(&mut self, terms: Terms, consent: &str) -> String {
        [0, 1, 2].map(|replica| self.restart(replica, terms.clone(), consent)).concat()
    }

    fn lose_disk(&mut self, replica: usize) {
        self.0[replica].0 = Memory::default();
    }

    fn guards(&self) -> Guards {
        self.0.iter().map(|(memory, ..)| &memory.guards).collect()
    }

    fn seconds(&self) -> u64 {
        self.guards().durations().next().unwrap().1 / SECOND
    }
}

#[test]
fn a_shorter_lifetime_needs_consent_even_on_a_new_disk() {
    let mut replicas = Replicas::serving(literal(1, FOR_EVER));
    replicas.lose_disk(0);
    assert!(replicas.restart_all(literal(2, 10), "").contains("`for ever`, and not `10 seconds`"));
    assert!(replicas.restart_all(literal(2, 10), "0000000000000003").contains("--accept-expiry"));
    assert_eq!((replicas.restart_all(literal(2, 10), "0000000000000002"), replicas.seconds()), ("".into(), 10));
}

#[test]
fn neither_a_restart_nor_a_new_disk_undoes_a_consent_that_is_going_out_but_a_rollback_does() {
    let mut replicas = Replicas::serving(literal(1, DAYS));
    replicas.restart(0, literal(2, 10), "0000000000000002");
    replicas.restart(1, literal(1, DAYS), "0000000000000002");
    replicas.lose_disk(2);
    replicas.restart(2, literal(1, DAYS), "0000000000000002");
    assert_eq!(replicas.seconds(), 10);
    replicas.restart(0, literal(1, DAYS), "0000000000000002");
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn a_consent_counts_once_and_the_shortfall_names_the_next() {
    let mut replicas = Replicas::serving(setting(1, DAYS));
    assert!(replicas.restart_all(setting(1, 10), "keep=100").contains("BECALM_ACCEPT_EXPIRY=keep=10 "));
    assert!(replicas.restart_all(setting(1, 10), "hours=10").contains("BECALM_ACCEPT_EXPIRY=keep=10 "));
    assert_eq!(replicas.restart_all(setting(1, 10), "keep=10"), "");
    replicas.restart_all(setting(1, DAYS), "keep=10");
    replicas.lose_disk(0);
    assert!(replicas.restart_all(setting(1, 10), "keep=10").contains("BECALM_ACCEPT_EXPIRY=keep=10#2 "));
    assert_eq!(replicas.seconds(), DAYS);
    assert_eq!((replicas.restart_all(setting(1, 10), "keep=10#2"), replicas.seconds()), ("".into(), 10));
}

#[test]
fn a_consent_that_lowered_nothing_cannot_undo_a_later_raise() {
    let mut replicas = Replicas::serving(literal(1, 10));
    replicas.restart_all(literal(2, 10), "0000000000000002");
    replicas.restart_all(literal(3, DAYS), "");
    replicas.restart_all(literal(2, 10), "0000000000000002");
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn a_builds_consent_covers_a_new_setting_but_not_one_that_has_fallen() {
    let mut replicas = Replicas::serving(literal(1, FOR_EVER));
    assert_eq!(replicas.restart_all(setting(2, DAYS), "0000000000000002"), "");
    assert!(replicas.restart_all(setting(3, 10), "0000000000000003").contains("keep=10"));
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn a_lifetime_rises_even_if_every_replica_that_has_the_higher_one_is_new() {
    let mut replicas = Replicas::serving(literal(1, 10));
    replicas.lose_disk(0);
    replicas.restart(0, literal(2, DAYS), "");
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn a_raise_that_has_lost_to_a_consent_which_knew_nothing_of_it_is_made_again() {
    let [mut replicas, mut cut_off] = [(); 2].map(|()| Replicas::serving(setting(1, 100)));
    cut_off.restart(0, setting(1, 10), "keep=10");
    replicas.restart(1, setting(1, DAYS), "");
    replicas.0[0] = cut_off.0[0].clone();
    replicas.restart(2, setting(1, 100), "");
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn a_builds_consent_does_not_cover_the_fall_of_a_setting_that_was_once_a_literal() {
    let mut replicas = Replicas::serving(literal(1, DAYS));
    replicas.restart_all(setting(2, DAYS), "");
    replicas.restart_all(setting(3, 10), "0000000000000003");
    assert_eq!(replicas.seconds(), DAYS);
}

#[test]
fn the_version_that_a_rollback_serves_does_not_undo_the_next_consent() {
    let mut replicas = Replicas::serving(literal(2, DAYS));
    replicas.restart_all(literal(1, 100), "");
    replicas.restart_all(literal(3, 10), "0000000000000003");
    assert_eq!(replicas.seconds(), 10);
}

#[test]
fn a_gateway_brings_a_withdrawn_lifetime_back_only_if_it_has_served_the_lower_one() {
    let mut replicas = Replicas::serving(setting(1, DAYS));
    replicas.restart_all(setting(1, 10), "keep=10");
    let mut start_gateway = |id, seconds| {
        let mut memory = Memory { guards: replicas.guards(), ..Memory::default() };
        memory.state(&setting(1, seconds), &Consents::default(), Some(id));
        replicas.0[0].0.guards.join(&memory.guards);
        replicas.seconds()
    };
    assert_eq!(
        [(7, DAYS), (7, 10), (8, DAYS), (7, DAYS)].map(|(id, seconds)| start_gateway(id, seconds)),
        [10, 10, 10, DAYS]
    );
}

#[test]
fn the_time_to_erase_in_falls_freely_and_grows_only_to_a_value_that_is_accepted() {
    let within =
        |seconds: u64| terms(1, Promise::Seconds(Expiring::ErasedBytes(0), 1), Some(("w", seconds.to_string())));
    let mut replicas = Replicas::serving(within(60));
    assert_eq!((replicas.restart_all(within(30), ""), replicas.seconds()), ("".into(), 30));
    // A rollback to a version with no `erase` forgets nothing.
    assert_eq!((replicas.restart_all(Terms::default(), ""), replicas.seconds()), ("".into(), 30));
    for consent in ["", "erase-seconds=90", "0000000000000001"] {
        assert!(replicas.restart_all(within(60), consent).contains("erase-seconds=60"));
    }
    assert_eq!((replicas.restart_all(within(60), "erase-seconds=60"), replicas.seconds()), ("".into(), 60));
}

#[test]
fn an_issuer_changes_only_with_consent_and_no_consent_takes_a_token_away() {
    let mut replicas = Replicas::serving(terms(0, Promise::Nothing, None));
    assert_eq!(replicas.restart_all(issuer("old"), ""), "");
    assert!(replicas.restart(0, issuer("a,b"), "").contains("BECALM_ACCEPT_ISSUER=issuer=a%2Cb "));
    assert_eq!(replicas.restart(0, issuer("a,b"), "issuer=a%2Cb"), "");
    assert!(replicas.restart(1, issuer("old"), "issuer=a%2Cb").contains("issuer=old "));
    assert!(replicas.restart(2, terms(0, Promise::Nothing, None), "0000000000000000").contains("no longer needs"));
}

#[test]
fn guards_join_to_the_same_in_any_order() {
    let stated = |(terms, consent): (Terms, &str)| {
        let mut replicas = Replicas::serving(setting(1, 100));
        replicas.restart(0, terms, consent);
        replicas.guards()
    };
    let starts = [(setting(1, DAYS), ""), (setting(1, 10), "keep=10"), (literal(2, 10), "0000000000000002")];
    let [a, b, c] = &starts.map(stated);
    for order in [[a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]] {
        assert_eq!(Guards::from_iter(order), Guards::from_iter([a, b, c, a]));
    }
}

#[test]
fn frozen_json_of_a_memory() {
    let mut replicas = Replicas::serving(setting(1, 60));
    replicas.restart(0, setting(1, 10), "keep=10");
    let [now, was] = [10, 60].map(|seconds| format!(r#"{{"seconds":[{{"IdleKeys":7}},{seconds}]}}"#));
    let guard = format!(r#"{{"promise":{now},"setting":["keep","10"],"consents":["keep=10"],"withdrawn":[{was}]}}"#);
    let json = format!(r#"{{"guards":{{"guard":{guard}}},"own":{{"guard":{now}}}}}"#);
    assert_eq!(serde_json::to_string(&replicas.0[0].0).unwrap(), json);
}
