//! Where backups are kept: a folder, or a prefix in a bucket of S3.

use std::collections::BTreeMap;
use std::fmt;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig};

/// For how long a request to S3 is repeated.
const RETRY_FOR: Duration = Duration::from_secs(60);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// The seconds that a request is given at first, and by what factor that grows each time that it is not enough.
const FIRST_LIMIT: u64 = 30;
const LIMIT_GROWTH: u64 = 3;
/// A request that carries fewer bytes a second than this is given up.
const SLOWEST_RATE: u64 = 16 << 10;

pub struct Place {
    name: String,
    folder: Option<PathBuf>,
    store: Box<dyn ObjectStore>,
    runtime: tokio::runtime::Runtime,
    /// How many requests are sent to it at once.
    pub(crate) at_once: usize,
    /// The longest limit that a request has needed for its size.
    sufficient_seconds: AtomicU64,
    /// Is given each request's verb and name, and may hold it up or fail it.
    #[cfg(test)]
    pub(crate) before_request: crate::tests::Hook,
}

impl Place {
    /// Opens `s3://BUCKET/PREFIX`, or a folder that exists. Every file that this process makes from now on is private.
    pub fn open(name: &str) -> Result<Place> {
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        let (store, folder): (Box<dyn ObjectStore>, _) = match name.split_once("://") {
            Some(("s3", rest)) => (Box::new(bucket(rest).with_context(|| format!("cannot use {name}"))?), None),
            Some(_) => bail!("{name} is neither a folder nor like s3://BUCKET/PREFIX"),
            None => {
                ensure!(std::path::Path::new(name).is_dir(), "there is no folder {name}");
                (Box::new(LocalFileSystem::new_with_prefix(name)?.with_fsync(true)), Some(name.into()))
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Place {
            name: name.trim_end_matches('/').into(),
            folder,
            store,
            runtime,
            at_once: crate::THREADS,
            sufficient_seconds: FIRST_LIMIT.into(),
            #[cfg(test)]
            before_request: Box::new(|_, _| Ok(())),
        })
    }

    /// Also makes the folder, but none above it: that may be a volume which is not mounted.
    pub fn open_or_make(name: &str) -> Result<Place> {
        if !name.contains("://") && !fs::exists(name)? {
            let above = std::path::absolute(name)?.with_file_name("");
            ensure!(above.is_dir(), "there is no folder {}: mount its volume, or make it", above.display());
            becalm_cluster::own_folder(name.as_ref())?;
            fs::File::open(above)?.sync_all()?;
        }
        Place::open(name)
    }

    /// Writes an object durably, and all at once.
    pub(crate) fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (size, payload) = (bytes.len() as u64, PutPayload::from(bytes));
        self.request("write", name, size, async |path| self.store.put(path, payload.clone()).await.map(drop))
    }

    /// `size` is about how many bytes the object has.
    pub(crate) fn get(&self, name: &str, size: u64) -> Result<Option<Vec<u8>>> {
        self.request("read", name, size, async |path| match self.store.get(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?.into())),
        })
    }

    pub(crate) fn delete(&self, name: &str) -> Result<()> {
        self.request("delete", name, 0, async |path| match self.store.delete(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted,
        })
    }

    /// The objects that are directly in a folder, by their names there. The empty object by which some tools mark a folder in
    /// S3 is not one of them.
    pub(crate) fn list(&self, folder: &str) -> Result<BTreeMap<String, ObjectMeta>> {
        let listed = self.request("list", folder, 0, async |path| self.store.list_with_delimiter(Some(path)).await)?;
        let named = |object: ObjectMeta| {
            let (parent, name) = object.location.as_ref().rsplit_once('/')?;
            Some(((parent == folder).then(|| name.to_owned())?, object))
        };
        Ok(listed.objects.into_iter().filter_map(named).collect())
    }

    /// Makes a request that carries about so many bytes.
    ///
    /// Nothing tells a request to S3 that is lost from one on a slow link. So one that takes too long is sent again with a
    /// longer limit, and later requests begin with the limit that has sufficed.
    fn request<T>(
        &self,
        verb: &str,
        name: &str,
        bytes: u64,
        send: impl AsyncFn(&Path) -> object_store::Result<T>,
    ) -> Result<T> {
        #[cfg(test)]
        (self.before_request)(verb, name)?;
        let (path, failure) = (Path::from(name), || format!("cannot {verb} {self}/{name}"));
        if self.is_folder() {
            return self.runtime.block_on(send(&path)).with_context(failure);
        }
        let longest = RETRY_FOR.as_secs().max(bytes / SLOWEST_RATE);
        let mut limit = self.sufficient_seconds.load(Relaxed).min(LIMIT_GROWTH * longest);
        let mut first_break = None;
        loop {
            let limited = async { tokio::time::timeout(Duration::from_secs(limit), send(&path)).await };
            let timeout = match self.runtime.block_on(limited) {
                Ok(Ok(answer)) => {
                    self.sufficient_seconds.fetch_max(limit.min(bytes / SLOWEST_RATE), Relaxed);
                    return Ok(answer);
                }
                // S3 gives this with the status 400, which the library does not repeat.
                Ok(Err(error)) if error.to_string().contains("<Code>RequestTimeout</Code>") => {
                    anyhow::Error::from(error)
                }
                Ok(Err(error)) => {
                    let (error, broken_for) = (error.into(), first_break.get_or_insert_with(Instant::now).elapsed());
                    if !is_broken_exchange(&error) || broken_for > RETRY_FOR {
                        return Err(error.context(failure()));
                    }
                    std::thread::sleep(broken_for.clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
                    continue;
                }
                Err(_) => anyhow!("it has not succeeded within {limit} s"),
            };
            if limit > longest {
                return Err(timeout.context(failure()));
            }
            limit *= LIMIT_GROWTH;
        }
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// The folder that has the objects under a prefix, unless they are in S3.
    pub(crate) fn folder_of(&self, prefix: &str) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(prefix)).filter(|it| it.is_dir())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// Whether a failure may pass, although the library has not repeated the request. That looks only at an answer's head, so it
/// misses a body that is cut short, and a deletion that fails under the status 200.
fn is_broken_exchange(error: &anyhow::Error) -> bool {
    let is_of_the_link = |it: &reqwest::Error| it.is_body() || it.is_decode() || it.is_request() && !it.is_connect();
    // The library's own types for these are private.
    let texts =
        ["invalid list response", "invalid DeleteObjects response", "(code: InternalError)", "(code: SlowDown)"];
    error.chain().filter_map(|cause| cause.downcast_ref()).any(is_of_the_link)
        || texts.iter().any(|text| error.to_string().contains(text))
}

fn bucket(address: &str) -> Result<impl ObjectStore> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    ensure!(!bucket.is_empty(), "it names no bucket");
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Without these, the library would ask the machine's metadata service for credentials.
    let is_set = |key| builder.get_config_value(&key).is_some_and(|value| !value.is_empty());
    ensure!(
        is_set(AmazonS3ConfigKey::AccessKeyId) && is_set(AmazonS3ConfigKey::SecretAccessKey),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL"
    );
    let is_clear = builder.get_config_value(&AmazonS3ConfigKey::Endpoint).is_some_and(|it| it.starts_with("http:"));
    ensure!(
        !is_clear
            || builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp)) != Some("false".into()),
        "its endpoint has no TLS, so all the data would cross the network in the clear. To allow that, set AWS_ALLOW_HTTP=true"
    );
    // It fails only if there is one already.
    #[allow(deprecated, reason = "the nodes have no post-quantum key exchange either")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(PrefixStore::new(with_patience(builder).build()?, Path::parse(prefix)?))
}

/// Has the library repeat a request for all of [`RETRY_FOR`], and leave its time limit to [`Place::request`].
fn with_patience(builder: AmazonS3Builder) -> AmazonS3Builder {
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRY_FOR };
    builder.with_retry(retry).with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1 day")
}

#[cfg(test)]
mod tests;
