//! Whether the files that a running node reads again have changed since it last judged them.
//!
//! It reads them only once a second. Until then `sennit status` must not vouch for them (BUG-3947).

use std::path::PathBuf;
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::config::NodeConfig;

/// When each file was modified, or none if that cannot be read.
type Times = Vec<Option<SystemTime>>;

pub struct WatchedFiles {
    paths: Vec<PathBuf>,
    judged: Mutex<Times>,
}

impl WatchedFiles {
    /// Call it before the files are first read.
    pub fn new(config: &NodeConfig) -> Self {
        let tls = config.tls.iter().flat_map(|it| [&it.certificate, &it.key]);
        let files = Self { paths: tls.chain(&config.tokens).cloned().collect(), judged: Mutex::default() };
        files.record_judged(files.times());
        files
    }

    pub fn times(&self) -> Times {
        self.paths.iter().map(|path| path.metadata().and_then(|it| it.modified()).ok()).collect()
    }

    /// The node has taken up or refused the files, which it read after it got these times.
    pub fn record_judged(&self, times: Times) {
        *self.judged.lock() = times;
    }

    pub fn have_changed(&self) -> bool {
        self.times() != *self.judged.lock()
    }
}
