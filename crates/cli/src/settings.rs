//! The flags that give a region its retention and its bucket, which `init`, `dev`, `admin found` and `admin set` share.

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use sennit::status::SettingsStatus;
use sennit::{Client, RegionSettings};
use sennit_node::{RegionConfig, provision};

#[derive(Args, Clone)]
pub struct SettingsFlags {
    /// Keep each entry for this long, such as 7d, or `none` for no limit
    #[arg(long, value_name = "AGE", value_parser = |text: &str| Value::parse(text, parse_age))]
    retain_age: Option<Value<Duration>>,
    /// Keep this much of a region's newest log, such as 500GiB, or `none` for no limit
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| Value::parse(text, parse_size))]
    retain_bytes: Option<Value<u64>>,
    /// Keep history and a backup in s3://BUCKET/PREFIX or a shared folder, or `none`; {region} stands for a region's name
    #[arg(long, value_name = "URL", value_parser = |text: &str| Value::parse(text, parse_bucket))]
    bucket: Option<Value<String>>,
}

/// What a flag gives a setting, which may be nothing.
#[derive(Clone)]
struct Value<T>(Option<T>);

impl<T> Value<T> {
    fn parse(text: &str, parse: fn(&str) -> anyhow::Result<T>) -> anyhow::Result<Self> {
        (text != "none").then(|| parse(text)).transpose().map(Self)
    }
}

impl SettingsFlags {
    pub fn is_empty(&self) -> bool {
        self.retain_age.is_none() && self.retain_bytes.is_none() && self.bucket.is_none()
    }

    /// Changes the settings that have a flag, and leaves the others.
    pub fn apply(&self, settings: &mut RegionSettings) {
        let Self { retain_age, retain_bytes, bucket } = self.clone();
        retain_age.into_iter().for_each(|Value(age)| settings.set_retain_age(age));
        retain_bytes.into_iter().for_each(|Value(bytes)| settings.retain_bytes = bytes);
        bucket.into_iter().for_each(|Value(url)| settings.bucket = url);
    }

    pub fn to_config(&self) -> RegionConfig {
        let Self { retain_age, retain_bytes, bucket } = self.clone();
        RegionConfig {
            retain_age: retain_age.and_then(|it| it.0),
            retain_bytes: retain_bytes.and_then(|it| it.0),
            bucket: bucket.and_then(|it| it.0),
        }
    }
}

/// Commits a change in the client's region, and says what its settings then are.
pub async fn change(
    client: &Client,
    change: impl Fn(&mut RegionSettings),
    is_bucket_copied: bool,
) -> anyhow::Result<()> {
    let region = client.region_name(client.origin());
    let settings = client.change_settings(change, is_bucket_copied).await;
    let settings = settings.with_context(|| format!("cannot change the settings of {region}"))?;
    eprintln!("{region}'s settings: {}", SettingsStatus::new(&settings, &region));
    Ok(())
}

const ZERO: &str = "zero would keep nothing; to keep everything, say `none`";

fn parse_age(text: &str) -> anyhow::Result<Duration> {
    Some(sennit_wire::parse_duration(text)?).filter(|age| !age.is_zero()).context(ZERO)
}

fn parse_size(text: &str) -> anyhow::Result<u64> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    Some(size.as_u64()).filter(|bytes| *bytes > 0).context(ZERO)
}

fn parse_bucket(text: &str) -> anyhow::Result<String> {
    Ok(provision::bucket_url(text)?)
}
