//! A token's quotas, as the tokens file has them, and the metrics of what each token has used.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;

use bytesize::ByteSize;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sennit_gateway::{Meter, Traffic};
use serde::{Deserialize, Serialize};

/// At less than this, one ordinary entry or page would stop a token for many minutes.
const MIN_BYTES_PER_S: u64 = 1000;

/// What a token may send and read through each node. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    pub append_bytes_per_s: Option<u64>,
    pub read_bytes_per_s: Option<u64>,
}

impl Quotas {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn rates(&self) -> [Option<u64>; 2] {
        [self.append_bytes_per_s, self.read_bytes_per_s]
    }

    pub(super) fn check(&self) -> Result<(), String> {
        let is_sound =
            self.rates().into_iter().flatten().all(|it| (MIN_BYTES_PER_S..=i64::MAX as u64).contains(&it));
        is_sound.then_some(()).ok_or_else(|| {
            format!("a quota must be at least {MIN_BYTES_PER_S} bytes a second, and under 8 EiB")
        })
    }

    pub(super) fn apply_to(&self, meter: &Meter) {
        meter.set_quota(Traffic::Appends, self.append_bytes_per_s);
        meter.set_quota(Traffic::Reads, self.read_bytes_per_s);
    }

    /// For the checksum by which nodes' files are compared. A token with no quotas adds nothing to it.
    pub(super) fn bytes(&self) -> impl Iterator<Item = u8> {
        self.rates().into_iter().filter(|_| !self.is_empty()).flat_map(|rate| rate.unwrap_or(0).to_le_bytes())
    }
}

impl fmt::Display for Quotas {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [append, read] =
            self.rates().map(|rate| rate.map_or("unlimited".into(), |it| format!("{}/s", ByteSize(it))));
        write!(out, "through each node: append {append}; read {read}")
    }
}

pub fn register_meters(registry: &mut Registry, meters: &BTreeMap<String, Meter>) {
    type Labels = Vec<(&'static str, String)>;
    let [requests, bytes] = [(); 2].map(|()| Family::<Labels, Counter>::default());
    let (throttled, quotas) =
        (Family::<Labels, Counter<f64, AtomicU64>>::default(), Family::<Labels, Gauge>::default());
    for (name, meter) in meters {
        // The encoder writes a label's value as it is.
        let token = ("token", name.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"));
        requests.get_or_create(&vec![token.clone()]).inc_by(meter.requests());
        for (traffic, label) in [(Traffic::Appends, "append"), (Traffic::Reads, "read")] {
            let labels = vec![token.clone(), ("traffic", label.into())];
            bytes.get_or_create(&labels).inc_by(meter.bytes(traffic));
            throttled.get_or_create(&labels).inc_by(meter.time_throttled(traffic).as_secs_f64());
            meter.quota(traffic).inspect(|rate| _ = quotas.get_or_create(&labels).set(*rate as i64));
        }
    }
    let registry = registry.sub_registry_with_prefix("token");
    registry.register("requests", "Requests that the token has sent to this node's ports", requests);
    registry.register("bytes", "Bytes that the token has appended or read through this node's ports", bytes);
    registry.register("quota_bytes_per_second", "The token's quota on this node, if it has one", quotas);
    registry.register(
        "throttled_seconds",
        "Time in which the quota kept some of the token's clients waiting",
        throttled,
    );
}
