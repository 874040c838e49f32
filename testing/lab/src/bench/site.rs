//! Where a run takes place: a folder of its own, and the cluster that it starts there if none is given.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;

use super::{BenchError, Settings};
use crate::cluster::{LocalCluster, Plan};

/// Dropping it stops the nodes, and deletes the folder.
pub(super) struct Site {
    pub cluster_file: PathBuf,
    pub local: Option<Arc<LocalCluster>>,
    folder: TempDir,
    first_region_folder: Option<TempDir>,
}

fn new_folder_in(parent: &Path) -> Result<TempDir, BenchError> {
    let folder =
        std::fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in("sennit-bench-", parent));
    folder.map_err(BenchError::at(parent))
}

impl Site {
    pub async fn prepare(settings: &Settings) -> Result<Self, BenchError> {
        let shape = &settings.workload.cluster;
        let folder = new_folder_in(&shape.dir.clone().unwrap_or_else(std::env::temp_dir))?;
        if let Some(cluster_file) = settings.cluster.clone() {
            return Ok(Self { cluster_file, local: None, folder, first_region_folder: None });
        }
        eprintln!("starting {} nodes in {}", shape.regions.len() * shape.nodes, folder.path().display());
        let first_region_folder = shape.first_region_dir.as_deref().map(new_folder_in).transpose()?;
        let first_region_dir = first_region_folder.as_ref().map(|it| it.path().into());
        let plan = Plan { first_region_dir, ..settings.workload.plan(&settings.binary, folder.path()) };
        let local = tokio::task::spawn_blocking(|| LocalCluster::start(plan))
            .await
            .expect("starting does not panic")?;
        Ok(Self {
            cluster_file: local.cluster_file(),
            local: Some(Arc::new(local)),
            folder,
            first_region_folder,
        })
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Leaves the logs and the history behind as evidence, and the nodes' data too if it is wanted.
    pub fn keep(&mut self, with_data: bool) {
        self.folder.disable_cleanup(true);
        self.first_region_folder.iter_mut().for_each(|it| it.disable_cleanup(with_data));
        eprintln!("the evidence is kept in {}", self.folder().display());
        for local in self.local.iter().filter(|_| !with_data) {
            local.stop();
            local.nodes().iter().for_each(|node| _ = std::fs::remove_dir_all(&node.data));
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.local.iter().for_each(|local| local.stop());
    }
}
