//! Nothing lowers a flag, so an operator can raise one only while its shard is held.

use becalm_node::{Bytes, Correction, Finding};

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::reconciling::{recover_and_hold, resume};

fn raising(key: &str) -> Correction {
    Correction::Set { table: 0, key: key.as_bytes().into(), value: Bytes::default() }
}

#[test]
fn a_flag_is_raised_only_while_its_own_shard_is_held() {
    const NOT_HELD: Finding = Finding::NotHeld { units: 0 };
    let mut cluster = Cluster::new();
    for through in [SETS[0], FLOWS[0]] {
        assert_eq!(cluster.reconcile(through, &[], raising("k")), NOT_HELD);
        assert_eq!(cluster.reconcile(through, &[(FLOWS[0], 7)], raising("k")), NOT_HELD, "another shard is held");
    }
    recover_and_hold(&mut cluster, &[SETS]);
    let held = [(SETS[0], cluster.status(SETS[0]).held.unwrap())];
    for through in [SETS[0], FLOWS[0]] {
        assert_eq!(cluster.reconcile(through, &held, raising("j")), Finding::Done);
    }
    resume(&mut cluster);
    for through in [SETS[0], FLOWS[0]] {
        assert_eq!(cluster.reconcile(through, &held, raising("k")), NOT_HELD, "it has been resumed meanwhile");
    }
    assert_eq!(cluster.ask("read k"), cluster.ask("read unused"));
}
