//! Second processes under a node's name, which the other nodes have refused.

use super::Status;
use super::region::RegionReports;

/// A twin calls every second, so one that has been silent for this long has stopped.
const RUNNING_MS: u64 = 10_000;

pub(super) fn describe(regions: &[&RegionReports], status: &mut Status) {
    let mut twins =
        Vec::from_iter(regions.iter().flat_map(|region| region.reports()).flat_map(|it| &it.twins));
    twins.sort_by_key(|twin| (&twin.name, &twin.host, twin.age_ms));
    twins.dedup_by_key(|twin| (&twin.name, &twin.host));
    for twin in twins {
        let (name, host, seconds) = (&twin.name, &twin.host, twin.age_ms / 1000);
        if twin.age_ms < RUNNING_MS {
            status
                .problems
                .push(format!("a second process, at {host}, claims to be {name}, and is refused; stop it"));
        } else {
            status.warnings.push(format!(
                "a second process, at {host}, claimed to be {name} {seconds} s ago, and was refused"
            ));
        }
    }
}
