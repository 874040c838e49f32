//! S3, and servers that speak its protocol, through the `object_store` crate.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use sennit_storage::{Bucket, NAMES_PER_PAGE};
use tokio::runtime::{Builder, Runtime};

use super::s3_http::{Connector, RegionHint, Retries};
use crate::timeouts::BUCKET_RETRY_TIMEOUT;

/// The protocol tries everything again, so these only ride out a lost connection or a throttled request.
const RETRIES: usize = 2;

/// The library has two settings for the endpoint, and this one outranks the other.
const ENDPOINT: AmazonS3ConfigKey = AmazonS3ConfigKey::S3Endpoint;

type Store = PrefixStore<AmazonS3>;

/// A store signs for one region, so it is made anew when the server names another.
struct RegionalStore {
    hint: Option<String>,
    store: Store,
}

pub struct S3Bucket {
    builder: AmazonS3Builder,
    prefix: Path,
    /// It stays empty if the URL names a region.
    region_hint: RegionHint,
    current: Mutex<Arc<RegionalStore>>,
    /// It is None only while this is being dropped.
    runtime: Option<Runtime>,
}

impl S3Bucket {
    /// The URL is `s3://BUCKET/PREFIX?endpoint=URL&region=NAME`, where only the bucket is needed. Credentials, and
    /// whatever else it leaves out, come from the usual `AWS_` variables or the machine's role.
    pub fn open(url: &str, retries: Retries) -> io::Result<Self> {
        Self::open_with(url, retries, AmazonS3Builder::from_env())
    }

    fn open_with(url: &str, retries: Retries, environment: AmazonS3Builder) -> io::Result<Self> {
        let (location, query) =
            url.trim_start_matches("s3://").split_once('?').unwrap_or((&url["s3://".len()..], ""));
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        if name.is_empty() {
            return Err(io::Error::other("the URL names no bucket"));
        }
        let retry = RetryConfig {
            max_retries: RETRIES,
            retry_timeout: BUCKET_RETRY_TIMEOUT,
            ..RetryConfig::default()
        };
        let region_hint = RegionHint::default();
        let mut connector = Connector { retries, region_hint: region_hint.clone() };
        // We delete one object at a time, and some stores lack DeleteObjects.
        let mut builder = environment.with_bucket_name(name).with_retry(retry).with_disable_bulk_delete(true);
        // Object Lock refuses a PUT without a checksum. This one is free, since the signature needs it too.
        if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        for option in query.split('&').filter(|option| !option.is_empty()) {
            builder = match option.split_once('=') {
                Some(("region", region)) => {
                    connector.region_hint = RegionHint::default();
                    builder.with_region(region)
                }
                Some(("endpoint", endpoint)) if endpoint.starts_with("https://") => {
                    builder.with_config(ENDPOINT, endpoint)
                }
                Some(("endpoint", endpoint)) if endpoint.starts_with("http://") => builder
                    .with_config(ENDPOINT, endpoint)
                    .with_allow_http(true)
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true"),
                _ => {
                    return Err(io::Error::other(format!(
                        "{option:?} should be region=NAME or endpoint=https://HOST"
                    )));
                }
            };
        }
        // In the virtual-hosted style, an endpoint's host chooses the bucket, and the library ignores the URL's.
        let endpoint = builder.get_config_value(&ENDPOINT);
        let endpoint = endpoint.or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        if endpoint.is_some_and(|endpoint| !names_bucket(&endpoint, name)) {
            builder = builder.with_virtual_hosted_style_request(false);
        }
        // The HTTP client takes its cryptography from the process. It is no error if that has been set already.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let builder = builder.with_http_connector(connector);
        let prefix = Path::parse(prefix).map_err(io::Error::other)?;
        let store = PrefixStore::new(builder.clone().build()?, prefix.clone());
        let current = Mutex::new(Arc::new(RegionalStore { hint: None, store }));
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("bucket-net").enable_all().build()?;
        Ok(Self { builder, prefix, region_hint, current, runtime: Some(runtime) })
    }

    fn store(&self) -> io::Result<Arc<RegionalStore>> {
        let mut current = self.current.lock();
        let hint = self.region_hint.lock().clone();
        if let Some(region) = &hint
            && hint != current.hint
        {
            let store =
                PrefixStore::new(self.builder.clone().with_region(region).build()?, self.prefix.clone());
            *current = Arc::new(RegionalStore { hint, store });
        }
        Ok(current.clone())
    }

    /// Makes the request, and once more if it went to the wrong region.
    fn wait<T>(&self, request: impl AsyncFn(&Store) -> object_store::Result<T>) -> io::Result<T> {
        let (runtime, tried) = (self.runtime.as_ref().expect("it has not been dropped"), self.store()?);
        let mut outcome = runtime.block_on(request(&tried.store));
        let newest = self.store()?;
        if outcome.is_err() && newest.hint != tried.hint {
            outcome = runtime.block_on(request(&newest.store));
        }
        Ok(outcome?)
    }
}

impl Drop for S3Bucket {
    /// A plain drop would block, which the thread of another runtime may not.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Bucket for S3Bucket {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.wait(async |store| store.put(&path.into(), bytes.clone().into()).await).map(drop)
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        match range {
            // S3 refuses a range that begins beyond the object's end, with an error like any other.
            Some(range) => {
                self.wait(async |store| store.get_range(&path.into(), range.clone()).await).map_err(|error| {
                    let is_short = || {
                        self.wait(async |store| store.head(&path.into()).await)
                            .is_ok_and(|it| it.size < range.end)
                    };
                    match error.kind() != io::ErrorKind::NotFound && is_short() {
                        true => io::Error::new(io::ErrorKind::UnexpectedEof, error),
                        false => error,
                    }
                })
            }
            None => self.wait(async |store| store.get(&path.into()).await?.bytes().await),
        }
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        let deleted = self.wait(async |store| store.delete(&path.into()).await);
        deleted.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.list_after(folder, "", end)
    }

    /// S3 lists in order, so this reads no page beyond the one with `end`. Its directory buckets do not, and are read to the
    /// end. Some stores ignore where a listing is to start, and some list an empty object that stands for the folder.
    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        let mut names = self.wait(async |store| {
            let mut objects = match after {
                "" => store.list(Some(&folder.into())),
                _ => store.list_with_offset(Some(&folder.into()), &format!("{folder}/{after}").into()),
            };
            let (mut names, mut listed, mut is_sorted) = (Vec::<String>::new(), 0, true);
            while let Some(object) = objects.try_next().await? {
                listed += 1;
                if object.location.as_ref() != folder {
                    let name = name_of(&object.location);
                    is_sorted &= names.last().is_none_or(|last| *last < name);
                    names.push(name);
                }
                if is_sorted
                    && listed % NAMES_PER_PAGE == 0
                    && names.last().is_some_and(|last| last.as_str() >= end)
                {
                    break;
                }
            }
            Ok(names)
        })?;
        names.retain(|name| after < name.as_str() && name.as_str() < end);
        names.sort();
        Ok(names)
    }

    /// S3 names an object's version only in a bucket that has had versioning, which Object Lock needs too. Some servers name none for an
    /// object that is older than that, so it also asks about a new one.
    fn keeps_versions(&self, path: &str) -> io::Result<bool> {
        let has_version = |path: &str| {
            let object = self.wait(async |store| store.head(&path.into()).await)?;
            Ok(object.version.is_some_and(|it| !it.is_empty()))
        };
        if has_version(path)? {
            return Ok(true);
        }
        let probe = format!("{path}.{:016x}", fastrand::u64(..));
        self.put(&probe, Bytes::new())?;
        let answer = has_version(&probe);
        self.delete(&probe).and(answer)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        // The library gives a listing's 404 no kind of its own.
        let listed = self.wait(async |store| store.list_with_delimiter(None).await).map_err(|error| {
            match error.to_string().contains("NoSuchBucket") {
                true => io::Error::new(io::ErrorKind::NotFound, error),
                false => error,
            }
        });
        Ok(listed?.common_prefixes.iter().map(name_of).collect())
    }
}

fn name_of(path: &Path) -> String {
    path.filename().unwrap_or_default().into()
}

/// Whether the endpoint is the bucket's own: its host begins with the name, or its path is the name.
fn names_bucket(endpoint: &str, bucket: &str) -> bool {
    let location = endpoint.split_once("://").map_or(endpoint, |(_, location)| location);
    let (host, path) = location.split_once('/').unwrap_or((location, ""));
    host.strip_prefix(bucket).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', ':']))
        || path.trim_end_matches('/') == bucket
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    /// Starts a server that answers one request with its own name and the request's head. Returns its URL.
    fn echo(name: &'static str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            let (mut socket, _) = listener.accept().unwrap();
            let lines = BufReader::new(&socket).lines().map(Result::unwrap);
            let body = format!("{name}: {}", String::from_iter(lines.take_while(|line| !line.is_empty())));
            write!(socket, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        });
        url
    }

    /// Opens a bucket on a server that gives each request's head to `status`, for the start of its answer.
    fn bucket_on(options: &str, status: fn(&str) -> &'static str) -> S3Bucket {
        bucket_with_body(options, status, String::new())
    }

    fn bucket_with_body(options: &str, status: fn(&str) -> &'static str, body: String) -> S3Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("s3://log?endpoint=http://{}{options}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for mut socket in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&socket).lines().map(Result::unwrap);
                let status = status(&String::from_iter(lines.take_while(|line| !line.is_empty())));
                write!(
                    socket,
                    "HTTP/1.1 {status}\r\nETag: 0\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                )
                .unwrap();
            }
        });
        let environment =
            AmazonS3Builder::new().with_access_key_id("sennit").with_secret_access_key("not-a-secret");
        S3Bucket::open_with(&url, Retries::Brief, environment).unwrap()
    }

    /// BUG-1903.
    #[test]
    fn a_store_needs_no_delete_objects() {
        let bucket =
            bucket_on("", |head| if head.starts_with("DELETE /log/a ") { "204 OK" } else { "400 No" });
        bucket.delete("a").unwrap();
    }

    /// BUG-1903.
    #[test]
    fn a_put_has_the_checksum_that_object_lock_asks_for() {
        let bucket =
            bucket_on("", |head| if head.contains("x-amz-checksum-sha256: ") { "200 OK" } else { "400 No" });
        bucket.put("a", Bytes::new()).unwrap();
    }

    /// BUG-1903.
    #[test]
    fn a_buckets_region_is_learned_unless_its_url_names_one() {
        let status = |head: &str| {
            if head.contains("/eu-west-1/s3/") {
                "200 OK"
            } else {
                "301 Moved\r\nx-amz-bucket-region: eu-west-1"
            }
        };
        bucket_on("", status).put("a", Bytes::new()).unwrap();
        let error = bucket_on("&region=us-east-2", status).put("a", Bytes::new()).unwrap_err();
        assert!(error.to_string().contains("region"), "{error}");
    }

    #[test]
    fn a_bucket_that_names_an_objects_version_keeps_versions() {
        assert!(bucket_on("", |_| "200 OK\r\nx-amz-version-id: null").keeps_versions("a").unwrap());
        assert!(!bucket_on("", |_| "200 OK").keeps_versions("a").unwrap());
    }

    /// BUG-5106.
    #[test]
    fn so_does_one_that_names_only_those_of_new_objects() {
        let status = |head: &str| {
            if head.starts_with("HEAD /log/a.") { "200 OK\r\nx-amz-version-id: 7" } else { "200 OK" }
        };
        assert!(bucket_on("", status).keeps_versions("a").unwrap());
    }

    /// BUG-3344.
    #[test]
    fn a_listing_is_whole_in_any_order_and_beside_a_folders_placeholder() {
        for keys in [["", "1", "2", "9"], ["9", "2", "0", "1"]] {
            let object = |key| {
                format!(
                    "<Contents><Key>cutoffs/{key}</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                )
            };
            let body = format!("<ListBucketResult>{}</ListBucketResult>", keys.map(object).concat());
            let bucket = bucket_with_body("", |_| "200 OK", body);
            assert_eq!(bucket.list_after("cutoffs", "0", "5").unwrap(), ["1", "2"]);
            assert_eq!(bucket.list_after("cutoffs", "0", "~").unwrap(), ["1", "2", "9"]);
        }
    }

    /// BUG-1607.
    #[test]
    fn all_that_a_buckets_url_names_beats_the_environment() {
        let (named, other) = (echo("named"), echo("other"));
        let variables = [
            ("aws_access_key_id", "sennit"),
            ("aws_secret_access_key", "not-a-secret"),
            ("aws_endpoint_url", &other),
            ("aws_endpoint_url_s3", &other),
            ("aws_region", "other"),
            ("aws_default_region", "other"),
            ("aws_bucket", "other"),
            ("aws_virtual_hosted_style_request", "true"),
            ("aws_allow_http", "false"),
        ];
        let mut environment = AmazonS3Builder::new();
        for (name, value) in variables {
            environment = environment.with_config(name.parse().unwrap(), value);
        }
        let bucket = S3Bucket::open_with(
            &format!("s3://log/prod?endpoint={named}&region=north"),
            Retries::Brief,
            environment,
        );
        let request = String::from_utf8(bucket.unwrap().get("object", None).unwrap().into()).unwrap();
        assert!(request.starts_with("named: GET /log/prod/object "), "{request}");
        assert!(request.contains("/north/s3/"), "{request}");
    }
}
