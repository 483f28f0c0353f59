//! The fate of leftovers, on maps that no cluster runs.

use becalm_node::{Shard, Vote};
use serde_json::json;

use super::*;
use crate::plan::tests::founded;
use crate::plan::{Wish, commit_recut, next_steps};

const FIRST: u64 = 11;
const RECOVERED: u64 = 22;
const SUPERSEDED: Fate = Fate::Superseded(Proof(()));

/// Recuts the first tier into so many shards. Its sources vote under these foundings, in turn.
fn recut(map: &Map, shards: usize, foundings: &[u64]) -> Map {
    let wish = Wish { shards: vec![(Some("store".into()), shards)], ..Wish::default() };
    let (mut map, mut foundings) = (wish.apply(map).unwrap(), foundings.iter());
    while map.goal.is_some() {
        next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
        while let Some(mut open) = map.recut.clone() {
            let vote = |shard: &Shard| -> Vote {
                let (founding, incarnations) = (foundings.next().unwrap(), [0; 5]);
                let vote = json!({
                    "attempt": open.since, "shard": shard, "incarnations": incarnations, "founding": founding, "log_ends": [],
                });
                serde_json::from_value(vote).unwrap()
            };
            open.recut.votes = open.recut.sources.iter().map(vote).collect();
            commit_recut(&mut map, open.recut);
        }
    }
    map
}

/// The fate of the first replica's data, if so many replicas of each living shard of its tier are ready under these foundings.
fn fate_beside(map: &Map, history: History, ready: &[(usize, u64)]) -> Fate {
    let layout = map.layout();
    let shards = Vec::from_iter(layout.shards().filter(|shard| shard.tier == 0));
    assert_eq!(shards.len(), ready.len());
    let standings = shards.iter().zip(ready).flat_map(|(&shard, &(count, founding))| {
        let standing =
            move |index| Standing { is_ready: index < count, founding: Some(founding), ..Standing::default() };
        layout.replicas(shard).iter().enumerate().map(move |(index, &id)| (id, standing(index)))
    });
    fate(&layout, map.first.tiers[0][0][0], history, &standings.collect())
}

#[test]
fn a_source_goes_only_once_every_replica_of_every_heir_is_ready_in_its_history() {
    let split = recut(&founded(3, 3, 1), 2, &[FIRST]);
    assert_eq!(fate_beside(&split, History::Of(FIRST), &[(3, FIRST), (3, FIRST)]), SUPERSEDED);
    assert_eq!(fate_beside(&split, History::Of(FIRST), &[(2, FIRST), (3, FIRST)]), Fate::Retained);
    assert_eq!(fate_beside(&split, History::Of(FIRST), &[(3, FIRST), (1, FIRST)]), Fate::Undecided);
    assert_eq!(fate_beside(&split, History::Of(FIRST), &[(3, FIRST), (3, RECOVERED)]), Fate::Forsaken);
}

#[test]
fn an_heir_that_has_been_retired_proves_nothing_and_its_own_heirs_are_asked() {
    let twice = recut(&recut(&founded(3, 3, 1), 2, &[FIRST]), 4, &[FIRST; 2]);
    assert_eq!(fate_beside(&twice, History::Of(FIRST), &[(0, FIRST); 4]), Fate::Undecided);
    assert_eq!(fate_beside(&twice, History::Of(FIRST), &[(3, RECOVERED); 4]), Fate::Forsaken);
    assert_eq!(fate_beside(&twice, History::Of(FIRST), &[(3, FIRST); 4]), SUPERSEDED);
}

#[test]
fn a_merge_does_not_hide_that_one_of_its_sources_was_founded_again() {
    let merged = recut(&recut(&founded(3, 3, 1), 2, &[FIRST]), 1, &[FIRST, RECOVERED]);
    assert_eq!(fate_beside(&merged, History::Of(FIRST), &[(3, FIRST)]), Fate::Forsaken);
}

#[test]
fn data_from_before_a_forced_recovery_is_kept_although_the_shard_was_split_afterwards() {
    let split = recut(&founded(3, 3, 1), 2, &[RECOVERED]);
    assert_eq!(fate_beside(&split, History::Of(FIRST), &[(3, RECOVERED); 2]), Fate::Forsaken);
    assert_eq!(fate_beside(&split, History::Unknown, &[(3, RECOVERED); 2]), Fate::Forsaken);
    assert_eq!(fate_beside(&split, History::Of(RECOVERED), &[(3, RECOVERED); 2]), SUPERSEDED);
}

#[test]
fn the_data_of_a_replica_that_is_elsewhere_goes_only_if_it_is_blank_or_of_its_shards_history() {
    let map = founded(3, 3, 1);
    assert_eq!(fate_beside(&map, History::Of(FIRST), &[(3, FIRST)]), SUPERSEDED);
    assert_eq!(fate_beside(&map, History::Of(FIRST), &[(2, FIRST)]), Fate::Retained);
    assert_eq!(fate_beside(&map, History::Of(FIRST), &[(1, FIRST)]), Fate::Undecided);
    assert_eq!(fate_beside(&map, History::Of(FIRST), &[(3, RECOVERED)]), Fate::Forsaken);
    assert_eq!(fate_beside(&map, History::Unknown, &[(3, FIRST)]), Fate::Forsaken);
    assert_eq!(fate_beside(&map, History::Blank, &[(3, FIRST)]), SUPERSEDED);
}

#[test]
fn data_is_retained_while_a_successor_cannot_read_its_store_or_lags() {
    let map = founded(3, 3, 1);
    let (replicas, sound) =
        (&map.first.tiers[0][0], Standing { is_ready: true, founding: Some(FIRST), ..Standing::default() });
    for ill in
        [Standing { is_unreadable: true, ..sound.clone() }, Standing { lagging: vec![replicas[2]], ..sound.clone() }]
    {
        let standings = replicas.iter().copied().zip([sound.clone(), ill, sound.clone()]).collect();
        assert_eq!(fate(&map.layout(), replicas[0], History::Of(FIRST), &standings), Fate::Retained);
    }
}

#[test]
fn what_a_replica_had_set_aside_outlives_the_rest_of_its_folder() {
    let own = format!("leftovers/of-founding-{FIRST:016x}/1");
    let other = format!("leftovers/of-founding-{RECOVERED:016x}/1");
    for (file, is_kept) in [
        ("damaged/1/log/1", true),
        ("leftovers/1", true),
        (&other, true),
        (&own, false),
        ("damaged/1/incarnation", false),
    ] {
        let home = tempfile::tempdir().unwrap();
        let storage = Storage::under(home.path(), "store-1");
        storage.prepare().unwrap();
        for path in [file, "log/1"].map(|it| storage.data.join(it)) {
            std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, "data")).unwrap();
        }
        folders::note_history(&storage, FIRST).and_then(|()| folders::withdraw_anchor(&storage)).unwrap();
        let kept = Vec::from_iter(folders::delete_gently(&storage, &Proof(())).unwrap());
        assert_eq!((kept.len(), &kept), (is_kept.into(), &folders::kept(home.path())), "{file}");
        assert!(
            kept.iter().all(|it| it.join(file).exists() && !it.join("log").exists()) && !folders::has_any(&storage)
        );
    }
}

#[test]
fn the_earlier_anchor_of_a_replica_that_has_returned_goes_unless_it_has_set_data_aside() {
    let home = tempfile::tempdir().unwrap();
    let storage = Storage::under(home.path(), "store-1");
    storage.prepare().and_then(|_| folders::withdraw_anchor(&storage)).unwrap();
    std::fs::create_dir(storage.data.join("log"))
        .and_then(|()| std::fs::write(storage.data.join("log/1"), "data"))
        .unwrap();
    folders::note_history(&storage, FIRST).unwrap();
    assert!(!folders::has_earlier_anchor(&storage), "it has yet to return");
    let damaged = storage.data.join("damaged");
    std::fs::create_dir_all(damaged.join("1/log"))
        .and_then(|()| std::fs::write(damaged.join("1/log/1"), "data"))
        .unwrap();
    storage.prepare().unwrap();
    assert!(!folders::has_earlier_anchor(&storage));
    std::fs::remove_dir_all(damaged).unwrap();
    assert!(folders::has_earlier_anchor(&storage));
    folders::delete_withdrawn_anchor(&storage, &Proof(())).unwrap();
    assert!(storage.anchor.exists() && !folders::withdrawn_anchor(&storage).exists());
}
