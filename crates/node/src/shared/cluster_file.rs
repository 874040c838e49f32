//! The cluster file. A node reads it as it starts, and later, on an operator's order, takes from it only the regions that
//! have been added to its end.

use std::path::PathBuf;
use std::sync::OnceLock;

use sennit_wire::{Cluster, MAX_ORIGINS, Region};
use tokio::sync::Notify;
use tracing::{info, warn};

use crate::config::read_cluster;

pub struct ClusterFile {
    path: PathBuf,
    /// What it has been with each count of regions. The last is in force.
    by_count: [OnceLock<Cluster>; MAX_ORIGINS + 1],
    /// The engine passes the order on, since it must not wait for a file.
    pub order: Notify,
}

impl ClusterFile {
    pub fn new(path: PathBuf, cluster: Cluster) -> Self {
        let file = Self { path, by_count: Default::default(), order: Notify::new() };
        file.by_count[cluster.regions.len()].get_or_init(|| cluster);
        file
    }

    pub fn get(&self) -> &Cluster {
        self.by_count.iter().rev().find_map(OnceLock::get).expect("it was made with a cluster")
    }

    /// Reads the file again, and returns the regions that it has gained.
    pub fn take_new_regions(&self) -> &[Region] {
        let known = self.get();
        match read_cluster(&self.path)
            .map_err(|error| error.to_string())
            .and_then(|file| extended(known, file))
        {
            Ok(cluster) => {
                let added = &self.by_count[cluster.regions.len()].get_or_init(|| cluster).regions
                    [known.regions.len()..];
                added
                    .iter()
                    .for_each(|region| info!(region = region.name, "the cluster file has a new region"));
                added
            }
            Err(error) => {
                warn!(error, "cannot take new regions from the cluster file");
                &[]
            }
        }
    }
}

/// `known`, with the regions that `file` has after those.
fn extended(known: &Cluster, file: Cluster) -> Result<Cluster, String> {
    let names = Vec::from_iter(file.regions.iter().map(|region| region.name.clone()));
    if file.id != known.id || !file.layout().has_same_founding(&known.layout()) {
        return Err("it is another cluster's".into());
    } else if known.has_other_order(&names) {
        return Err("its regions are in another order".into());
    }
    let mut cluster = known.clone();
    cluster.regions.extend(file.regions.into_iter().skip(known.regions.len()));
    cluster.check().map(|()| cluster).map_err(|mistake| mistake.0)
}

#[cfg(test)]
mod tests {
    use sennit_wire::ClusterId;

    use super::*;

    fn cluster(names: &[&str]) -> Cluster {
        let regions = names.iter().map(|name| Region { name: name.to_string(), nodes: Vec::new() }).collect();
        Cluster {
            id: ClusterId(1),
            shards: 4,
            lanes: 2,
            stagger: 0,
            max_entry_bytes: 9,
            authority: None,
            kafka: Default::default(),
            regions,
        }
    }

    #[test]
    fn only_regions_at_the_end_of_the_same_clusters_file_are_taken() {
        let (known, longer) = (cluster(&["east", "far"]), cluster(&["east", "far", "south"]));
        assert_eq!(extended(&known, Cluster { max_entry_bytes: 1, ..longer.clone() }), Ok(longer.clone()));
        assert_eq!(extended(&known, cluster(&["east"])), Ok(known.clone()));
        assert!(extended(&known, cluster(&["east", "south", "far"])).is_err());
        assert!(extended(&known, Cluster { id: ClusterId(2), ..longer.clone() }).is_err());
        assert!(extended(&known, Cluster { lanes: 3, ..longer }).is_err());
    }
}
