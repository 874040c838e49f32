//! S3, and servers that speak its protocol, through the `object_store` crate.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{TryStreamExt, future};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use sennit_storage::Bucket;
use tokio::runtime::{Builder, Runtime};

use crate::timeouts::BUCKET_RETRY_TIMEOUT;

/// The protocol tries everything again, so these only ride out a lost connection or a throttled request.
const RETRIES: usize = 2;

/// The library has two settings for the endpoint, and this one outranks the other.
const ENDPOINT: AmazonS3ConfigKey = AmazonS3ConfigKey::S3Endpoint;

pub struct S3Bucket {
    store: PrefixStore<AmazonS3>,
    /// It is None only while this is being dropped.
    runtime: Option<Runtime>,
}

impl S3Bucket {
    /// The URL is `s3://BUCKET/PREFIX?endpoint=URL&region=NAME`, where only the bucket is needed. Credentials, and
    /// whatever else it leaves out, come from the usual `AWS_` variables or the machine's role.
    pub fn open(url: &str) -> io::Result<Self> {
        Self::open_with(url, AmazonS3Builder::from_env())
    }

    fn open_with(url: &str, environment: AmazonS3Builder) -> io::Result<Self> {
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
        let mut builder = environment.with_bucket_name(name).with_retry(retry);
        for option in query.split('&').filter(|option| !option.is_empty()) {
            builder = match option.split_once('=') {
                Some(("region", region)) => builder.with_region(region),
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
        let store = PrefixStore::new(builder.build()?, Path::parse(prefix).map_err(io::Error::other)?);
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("bucket-net").enable_all().build()?;
        Ok(Self { store, runtime: Some(runtime) })
    }

    fn wait<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.runtime.as_ref().expect("it has not been dropped").block_on(request)?)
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
        self.wait(self.store.put(&path.into(), bytes.into())).map(drop)
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        match range {
            // S3 refuses a range that begins beyond the object's end, with an error like any other.
            Some(range) => self.wait(self.store.get_range(&path.into(), range.clone())).map_err(|error| {
                let is_short =
                    || self.wait(self.store.head(&path.into())).is_ok_and(|it| it.size < range.end);
                match error.kind() != io::ErrorKind::NotFound && is_short() {
                    true => io::Error::new(io::ErrorKind::UnexpectedEof, error),
                    false => error,
                }
            }),
            None => self.wait(async { self.store.get(&path.into()).await?.bytes().await }),
        }
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        let deleted = self.wait(self.store.delete(&path.into()));
        deleted.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    /// S3 lists in order, so this reads no page beyond the one with `end`.
    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.wait(async {
            let names = self.store.list(Some(&folder.into())).map_ok(|object| name_of(&object.location));
            names.try_take_while(|name| future::ok(name.as_str() < end)).try_collect().await
        })
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        // The library gives a listing's 404 no kind of its own.
        let listed = self.wait(self.store.list_with_delimiter(None)).map_err(|error| {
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
        let bucket =
            S3Bucket::open_with(&format!("s3://log/prod?endpoint={named}&region=north"), environment);
        let request = String::from_utf8(bucket.unwrap().get("object", None).unwrap().into()).unwrap();
        assert!(request.starts_with("named: GET /log/prod/object "), "{request}");
        assert!(request.contains("/north/s3/"), "{request}");
    }
}
