//! Each data folder has a share of the seed, so that any two can rebuild it and one alone says nothing of it.
//!
//! This is Shamir's scheme ("How to Share a Secret", 1979) with a threshold of two. The shares are points on a line over a
//! prime field, which has the seed at 0. Its slope follows from `peer_key`, so all nodes draw the same line with no message.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::{Secrets, write_durably};

/// The file's name in a data folder.
pub const SEED_SHARE_FILE: &str = "seed-share";
/// The greatest prime below 2^64. Seeds have 63 bits.
const PRIME: u128 = (1 << 64) - 59;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SeedShare {
    pub cluster: String,
    /// [`Secrets::seed_fingerprint`], which the folder's identity has too. It shows whether two shares fit.
    fingerprint: String,
    /// Never 0, where the line has the seed.
    x: u64,
    y: u64,
}

impl SeedShare {
    pub fn new(cluster: &str, secrets: &Secrets, node: u32) -> SeedShare {
        let digest = secrets.peer_key.sign(&[b"seed share", &secrets.hash_seed.to_le_bytes()]);
        let slope = 1 + u128::from_str_radix(&digest[..32], 16).expect("a signature is in hex") % (PRIME - 1);
        let x = u64::from(node) + 1;
        let y = (u128::from(secrets.hash_seed) + slope * u128::from(x)) % PRIME;
        SeedShare { cluster: cluster.into(), fingerprint: secrets.seed_fingerprint(), x, y: y as u64 }
    }

    pub fn read(file: &Path) -> io::Result<SeedShare> {
        Ok(serde_json::from_slice(&fs::read(file)?)?)
    }

    /// Writes the share in a data folder, unless it is there.
    pub fn keep_in(&self, folder: &Path) -> io::Result<()> {
        let file = folder.join(SEED_SHARE_FILE);
        match SeedShare::read(&file) {
            Ok(kept) if kept == *self => Ok(()),
            _ => write_durably(&file, &serde_json::to_vec(self)?, 0o600),
        }
    }

    /// The seed, if the two are sound shares of different nodes, under one seed and one `peer_key`.
    pub fn seed_with(&self, other: &SeedShare) -> Option<u64> {
        let [x1, y1, x2, y2] = [self.x, self.y, other.x, other.y].map(|it| u128::from(it) % PRIME);
        let minus = |a: u128, b: u128| (a + PRIME - b) % PRIME;
        let seed = (minus(y1 * x2 % PRIME, y2 * x1 % PRIME) * inverse(minus(x2, x1)) % PRIME) as u64;
        let fingerprint = Secrets::fingerprint_of(seed);
        (x1 != x2 && self.fingerprint == fingerprint && other.fingerprint == fingerprint).then_some(seed)
    }
}

/// By Fermat's little theorem.
fn inverse(value: u128) -> u128 {
    let step =
        |power: u128, bit: u32| power * power % PRIME * if (PRIME - 2) >> bit & 1 == 1 { value } else { 1 } % PRIME;
    (0..64).rev().fold(1, step)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    fn share(hash_seed: u64, peer_key: &str, node: u32) -> SeedShare {
        let secrets = Secrets { hash_seed, peer_key: Key(peer_key.into()), admin_key: Key("admin".into()) };
        SeedShare::new("shop", &secrets, node)
    }

    #[test]
    fn any_two_nodes_rebuild_the_seed() {
        let nodes = [0, 1, 2, 999, u32::MAX];
        for seed in [0, 1, 0x1234_5678_9abc_def0, u64::MAX >> 1] {
            for (first, second) in nodes.into_iter().flat_map(|first| nodes.map(|second| (first, second))) {
                let rebuilt = share(seed, "key", first).seed_with(&share(seed, "key", second));
                assert_eq!(rebuilt, (first != second).then_some(seed));
            }
        }
    }

    #[test]
    fn shares_that_do_not_fit_give_no_seed() {
        let (first, second) = (share(7, "key", 0), share(7, "key", 1));
        assert_eq!(first.seed_with(&share(7, "later key", 1)), None);
        assert_eq!(first.seed_with(&share(8, "key", 1)), None);
        assert!((0..64).all(|bit| first.seed_with(&SeedShare { y: second.y ^ 1 << bit, ..second.clone() }).is_none()));
    }

    #[test]
    fn every_bit_of_a_share_is_as_likely_set_as_not_under_one_seed() {
        let shares = Vec::from_iter((0..1000).map(|key| share(7, &key.to_string(), 0).y));
        for bit in 0..64 {
            assert!((400..600).contains(&shares.iter().filter(|&&y| y >> bit & 1 == 1).count()), "bit {bit}");
        }
    }
}
