//! The cluster's own secrets, in one file that every machine has and that only its owner can read.
//!
//! They are separate so that each can go where the others must not, and so that the keys can be changed after a leak,
//! which the seed cannot.

use std::io;
use std::path::{Path, PathBuf};

use ring::digest::{SHA256, digest};
use ring::hmac;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{Cluster, Error};

/// The file's name, beside the cluster file, unless that gives another.
pub const SECRETS_FILE: &str = "cluster.secrets";
/// The least length of a key, in characters. A shorter key could be guessed from what it has signed.
const SHORTEST_KEY: usize = 32;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    /// The seed of the hash that assigns keys to shards. It has 63 bits, since TOML's integers are signed, as are
    /// HAProxy's.
    pub hash_seed: u64,
    /// The key with which nodes prove to each other that they belong to the cluster.
    pub peer_key: Key,
    /// The key with which an operator's tools sign their requests, and nodes their answers.
    pub admin_key: Key,
}

/// A key for HMAC-SHA-256. It is never sent anywhere.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key(pub String);

/// What the signature of a request to an admin port covers. It is of no use for any other request or node, nor once
/// the node has a new challenge.
pub struct AdminRequest<'a> {
    pub node: &'a str,
    pub challenge: &'a str,
    pub method: &'a str,
    pub target: &'a str,
    pub body: &'a [u8],
}

/// What the signature of an admin port's answer covers.
pub struct AdminAnswer<'a> {
    /// The request's whole `Authorization` header. It has the request's signature and a nonce of the caller's, so the
    /// answer is of no use for another request, nor for the same one later.
    pub authorization: &'a [u8],
    pub status: u16,
    pub body: &'a [u8],
}

impl Cluster {
    pub fn secrets_file(&self) -> PathBuf {
        self.secrets.clone().unwrap_or(SECRETS_FILE.into())
    }

    pub fn load_secrets(&self) -> Result<Secrets, Error> {
        let path = self.secrets_file();
        let text = crate::read_text(&path).map_err(|cause| Error::Read { path: path.clone(), cause })?;
        let strong = |it: &Secrets| [&it.peer_key, &it.admin_key].iter().all(|key| key.0.len() >= SHORTEST_KEY);
        // The parser's own message would quote a secret.
        toml::from_str(&text).ok().filter(strong).ok_or(Error::Secrets(path))
    }
}

impl Secrets {
    /// Writes fresh secrets, durably, since data is of no use without its seed. It fails if the file exists.
    pub fn create(path: &Path) -> io::Result<()> {
        Secrets::create_with_seed(path, u64::from_le_bytes(random()) >> 1)
    }

    /// The same for a restored cluster, which has new keys and its old seed.
    pub fn create_with_seed(path: &Path, hash_seed: u64) -> io::Result<()> {
        let secrets = Secrets { hash_seed, peer_key: Key(nonce()), admin_key: Key(nonce()) };
        crate::create_durably(path, toml::to_string(&secrets).expect("a table of plain values").as_bytes(), 0o600)
    }

    /// Tells seeds apart, and is too short to give the seed away.
    pub fn seed_fingerprint(&self) -> String {
        Secrets::fingerprint_of(self.hash_seed)
    }

    pub fn fingerprint_of(seed: u64) -> String {
        hex(&digest(&SHA256, &seed.to_le_bytes()).as_ref()[..4])
    }
}

impl Key {
    /// Signs `parts`, and returns the signature in hex. Each part is preceded by its length, so that no byte can move
    /// from one to the next.
    pub fn sign(&self, parts: &[&[u8]]) -> String {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes()));
        for part in parts {
            context.update(&(part.len() as u64).to_le_bytes());
            context.update(part);
        }
        hex(context.sign().as_ref())
    }

    pub fn has_signed(&self, parts: &[&[u8]], signature: &[u8]) -> bool {
        self.sign(parts).as_bytes().ct_eq(signature).into()
    }

    /// The bearer token for `/metrics`. It signs one part, and so is the signature of no request or answer.
    pub fn metrics_token(&self) -> String {
        self.sign(&[b"metrics"])
    }

    pub fn is_metrics_token(&self, token: &[u8]) -> bool {
        self.has_signed(&[b"metrics"], token)
    }
}

impl AdminRequest<'_> {
    pub fn parts(&self) -> [&[u8]; 5] {
        let [node, challenge, method, target] =
            [self.node, self.challenge, self.method, self.target].map(str::as_bytes);
        [node, challenge, method, target, self.body]
    }
}

impl AdminAnswer<'_> {
    /// The header that carries the signature.
    pub const HEADER: &'static str = "Becalm-Signature";

    /// A request has five parts, so neither's signature can pass for the other's.
    pub fn sign(&self, key: &Key) -> String {
        key.sign(&[self.authorization, self.status.to_string().as_bytes(), self.body])
    }

    pub fn is_signed(&self, key: &Key, signature: &[u8]) -> bool {
        self.sign(key).as_bytes().ct_eq(signature).into()
    }
}

/// 256 bits that nobody can guess, in hex.
pub fn nonce() -> String {
    hex(&random::<32>())
}

fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::getrandom(&mut bytes).expect("the system has randomness");
    bytes
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
