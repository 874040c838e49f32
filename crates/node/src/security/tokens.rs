//! The tokens file. It holds only hashes, so reading it gains a thief nothing.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::{Mutex, RwLock};
use ring::digest::{SHA256, digest};
use sennit_gateway::{Authorization, Fingerprint, KAFKA_GROUPS_TOPIC};
use sennit_wire::{FileSetting, Grants, NodeFile, ShardRanges, Token, checksum};
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use crate::error::{NodeError, read_text};
use crate::files::{Secrecy, lock_file, write_file};
use crate::resources::random;

/// The contents of `tokens.toml`: the tokens that are in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokensFile {
    /// Has no default, so that a file caught half copied is an error and not a revocation of all.
    pub tokens: Vec<TokenEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub name: String,
    /// What the token grants, for people. The grants are in the token itself, and cannot be edited.
    pub note: String,
    pub sha256: String,
}

impl TokensFile {
    pub fn read(path: &Path) -> Result<Self, NodeError> {
        toml::from_str(&read_text(path)?).map_err(|error| NodeError::mistake(path, error))
    }

    /// Makes a token and adds it to the file. Only the caller ever has the token itself.
    pub fn add(path: &Path, name: &str, grants: Grants) -> Result<Token, NodeError> {
        let note = grants.to_string();
        Self::add_noted(path, name, grants, note)
    }

    /// Like [`Self::add`], with the grants in words of the caller's, which can name topics.
    pub fn add_noted(path: &Path, name: &str, grants: Grants, note: String) -> Result<Token, NodeError> {
        let _lock = lock_file(path)?;
        let mut file = Self::read(path)?;
        if file.tokens.iter().any(|entry| entry.name == name) {
            return Err(NodeError::mistake(path, format!("there is already a token named {name:?}")));
        }
        let token = Token { grants, secret: random::<32>().to_vec().into() };
        if token.to_string().len() > sennit_wire::MAX_HELLO_BYTES / 2 {
            return Err(NodeError::mistake(path, "a token cannot hold that many ranges of shards"));
        }
        let sha256 = BASE64_STANDARD.encode(fingerprint(&token.to_string()));
        file.tokens.push(TokenEntry { name: name.into(), note, sha256 });
        file.write(path).map(|()| token)
    }

    pub fn revoke(path: &Path, name: &str) -> Result<(), NodeError> {
        let _lock = lock_file(path)?;
        let mut file = Self::read(path)?;
        if file.tokens.extract_if(.., |entry| entry.name == name).count() == 0 {
            return Err(NodeError::mistake(path, format!("there is no token named {name:?}")));
        }
        file.write(path)
    }

    pub(crate) fn write(&self, path: &Path) -> Result<(), NodeError> {
        write_file(path, &toml::to_string(self).expect("tokens can be written as TOML"), Secrecy::Public)
    }
}

/// Stands for the region's nodes. No token has this hash.
const NODES: Fingerprint = [1; 32];

/// What a client may do that shows a node's certificate instead of a token.
pub fn of_nodes() -> Authorization {
    let topic: ShardRanges = KAFKA_GROUPS_TOPIC.parse().expect("the name is valid");
    let grants = Grants { append: topic.clone(), read: topic.clone(), trim: topic, admin: false };
    Authorization { fingerprint: NODES, grants }
}

/// The tokens that a running node honours.
pub struct Tokens {
    path: Option<PathBuf>,
    in_force: RwLock<BTreeSet<Fingerprint>>,
    /// What was last logged, so that a mistake is not logged at every look.
    last_logged: Mutex<String>,
}

impl Tokens {
    pub fn load(path: Option<PathBuf>) -> Result<Self, NodeError> {
        let in_force = path.as_deref().map(read_fingerprints).transpose()?.unwrap_or_default();
        Ok(Self { path, in_force: RwLock::new(in_force), last_logged: Mutex::default() })
    }

    pub fn are_required(&self) -> bool {
        self.path.is_some()
    }

    pub fn authenticate(&self, token: Option<&str>) -> Option<Authorization> {
        if !self.are_required() {
            return Some(Authorization { fingerprint: Fingerprint::default(), grants: Grants::everything() });
        }
        // Only a token that was issued is decoded.
        let fingerprint = Some(fingerprint(token?)).filter(|it| self.is_valid(it))?;
        Some(Authorization { fingerprint, grants: token?.parse::<Token>().ok()?.grants })
    }

    pub fn is_valid(&self, fingerprint: &Fingerprint) -> bool {
        !self.are_required() || *fingerprint == NODES || self.in_force.read().contains(fingerprint)
    }

    /// The tokens in force, in a form that nodes can be compared by.
    pub fn file_setting(&self) -> FileSetting {
        let in_force: Vec<_> = self.in_force.read().iter().copied().collect();
        let value = match self.are_required() {
            true => format!("{} (checksum {:08x})", in_force.len(), checksum(in_force.as_flattened())),
            false => "not required".into(),
        };
        FileSetting { file: NodeFile::Tokens, name: "tokens".into(), value }
    }

    /// Returns whether the tokens have changed. A file with a mistake in it changes nothing.
    pub fn reload(&self) -> bool {
        match self.path.as_deref().map(read_fingerprints) {
            Some(Ok(in_force)) => {
                self.last_logged.lock().clear();
                let changed = in_force != *self.in_force.read();
                if changed {
                    info!(tokens = in_force.len(), "the tokens have changed");
                    *self.in_force.write() = in_force;
                }
                return changed;
            }
            Some(Err(mistake)) => {
                let mistake = mistake.to_string();
                if std::mem::replace(&mut *self.last_logged.lock(), mistake.clone()) != mistake {
                    error!(mistake, "keeping the tokens as they were");
                }
            }
            None => {}
        }
        false
    }
}

fn fingerprint(token: &str) -> Fingerprint {
    digest(&SHA256, token.trim().as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn read_fingerprints(path: &Path) -> Result<BTreeSet<Fingerprint>, NodeError> {
    let decode = |entry: &TokenEntry| {
        let hash = BASE64_STANDARD.decode(&entry.sha256).ok().and_then(|hash| hash.try_into().ok());
        hash.ok_or_else(|| NodeError::mistake(path, format!("the hash of {:?} is damaged", entry.name)))
    };
    TokensFile::read(path)?.tokens.iter().map(decode).collect()
}
