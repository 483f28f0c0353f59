//! Where backups are kept: a folder, or a prefix in a bucket of S3.

use std::collections::BTreeMap;
use std::fmt;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};

/// For how long a request to S3 is repeated.
const RETRY_FOR: Duration = Duration::from_secs(60);

pub struct Place {
    name: String,
    folder: Option<PathBuf>,
    store: Box<dyn ObjectStore>,
    runtime: tokio::runtime::Runtime,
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
        Ok(Place { name: name.trim_end_matches('/').into(), folder, store, runtime })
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
        let written = self.runtime.block_on(self.store.put(&name.into(), bytes.into()));
        written.map(drop).with_context(|| format!("cannot write {self}/{name}"))
    }

    pub(crate) fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match self.runtime.block_on(async { self.store.get(&name.into()).await?.bytes().await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            read => Ok(Some(read.with_context(|| format!("cannot read {self}/{name}"))?.into())),
        }
    }

    pub(crate) fn delete(&self, name: &str) -> Result<()> {
        match self.runtime.block_on(self.store.delete(&name.into())) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.with_context(|| format!("cannot delete {self}/{name}")),
        }
    }

    /// The objects under a prefix, by their whole names.
    pub(crate) fn list(&self, prefix: &str) -> Result<BTreeMap<String, ObjectMeta>> {
        let named = |object: ObjectMeta| (object.location.to_string(), object);
        let listed =
            self.runtime.block_on(async { self.store.list(Some(&prefix.into())).map_ok(named).try_collect().await });
        listed.with_context(|| format!("cannot list {self}/{prefix}"))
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
    let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    Ok(PrefixStore::new(builder.with_retry(retry).build()?, Path::parse(prefix)?))
}
