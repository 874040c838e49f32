//! The tokens file. It holds only hashes, so reading it gains a thief nothing.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::{Mutex, RwLock};
use ring::digest::{SHA256, digest};
use sennit::machine::TokenTag;
use sennit_gateway::{Authorization, Fingerprint, KAFKA_GROUPS_TOPIC, Meter};
use sennit_wire::{FileSetting, Grants, NodeFile, ShardRanges, Token, checksum};
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use super::quotas::Quotas;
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
    /// Once it is renewed: the hash of its first secret, to which its writers and keys belong.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<String>,
    /// The hashes of its earlier secrets that still work.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_sha256: Vec<String>,
    #[serde(default, skip_serializing_if = "Quotas::is_empty")]
    pub quota: Quotas,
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
        let (token, sha256) = issue(grants, None);
        if token.to_string().len() > sennit_wire::MAX_HELLO_BYTES / 2 {
            return Err(NodeError::mistake(path, "a token cannot hold that many ranges of shards"));
        }
        file.tokens.push(TokenEntry {
            name: name.into(),
            note,
            sha256,
            identity: None,
            old_sha256: Vec::new(),
            quota: Quotas::default(),
        });
        file.write(path).map(|()| token)
    }

    /// Gives a token a new secret, with the same identity and grants. The old one goes on working.
    /// The file has neither its grants nor the tag of its keys, so this needs the token itself.
    pub fn renew(path: &Path, name: &str, present: &str) -> Result<Token, NodeError> {
        Self::edit(path, name, |entry| {
            let given = BASE64_STANDARD.encode(hash(present));
            if entry.sha256 != given && !entry.old_sha256.contains(&given) {
                return Err(format!("what was given is not a working secret of the token {name:?}"));
            }
            let grants = present.parse::<Token>().map_err(|error| error.to_string())?.grants;
            let (token, sha256) = issue(grants, Some(TokenTag::of(present)));
            let old = std::mem::replace(&mut entry.sha256, sha256);
            entry.identity.get_or_insert_with(|| old.clone());
            entry.old_sha256.push(old);
            Ok(token)
        })
    }

    /// Withdraws all of a token's secrets but the newest.
    pub fn revoke_old(path: &Path, name: &str) -> Result<(), NodeError> {
        Self::edit(path, name, |entry| {
            entry.old_sha256.clear();
            Ok(())
        })
    }

    /// Changes a token's quotas, and returns them.
    pub fn change_quotas(
        path: &Path,
        name: &str,
        change: impl FnOnce(&mut Quotas),
    ) -> Result<Quotas, NodeError> {
        Self::edit(path, name, |entry| {
            change(&mut entry.quota);
            entry.quota.check().map(|()| entry.quota)
        })
    }

    fn edit<T>(
        path: &Path,
        name: &str,
        change: impl FnOnce(&mut TokenEntry) -> Result<T, String>,
    ) -> Result<T, NodeError> {
        let _lock = lock_file(path)?;
        let mut file = Self::read(path)?;
        let entry = file.tokens.iter_mut().find(|entry| entry.name == name);
        let changed = entry.ok_or_else(|| format!("there is no token named {name:?}")).and_then(change);
        let result = changed.map_err(|mistake| NodeError::mistake(path, mistake))?;
        file.write(path).map(|()| result)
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

/// A new token, and its hash as the file has it.
fn issue(grants: Grants, inherited: Option<TokenTag>) -> (Token, String) {
    let mut secret = random::<{ Token::RANDOM_BYTES }>().to_vec();
    secret.extend(inherited.into_iter().flat_map(|tag| tag.0.to_le_bytes()));
    let token = Token { grants, secret: secret.into() };
    let sha256 = BASE64_STANDARD.encode(hash(&token.to_string()));
    (token, sha256)
}

/// The SHA-256 of a token.
type Hash = [u8; 32];

/// The end of a token's hash. Its fingerprint ends so too, and begins with [its principal](Authorization::principal), which a renewal keeps.
type Key = [u8; 24];

/// Stands for the region's nodes. No token has this hash.
const NODES: Fingerprint = [1; 32];

/// What a client may do that shows a node's certificate instead of a token.
pub fn of_nodes() -> Authorization {
    let topic: ShardRanges = KAFKA_GROUPS_TOPIC.parse().expect("the name is valid");
    let grants = Grants { append: topic.clone(), read: topic.clone(), trim: topic, ..Grants::default() };
    Authorization { fingerprint: NODES, grants, meter: Meter::default() }
}

/// Where no tokens are required, a node's own client sends this in place of one. That proves nothing, as nothing can there,
/// but no argument or environment variable can hold it, and gateways pass no token on.
pub const NODE_MARKER: &str = "\0node";

/// Stands for the region's nodes where no tokens are required. Its principal is that of any client there.
const MARKED_NODES: Fingerprint = {
    let mut fingerprint = [0; 32];
    fingerprint[31] = 1;
    fingerprint
};

pub fn is_of_nodes(authorization: &Authorization) -> bool {
    [NODES, MARKED_NODES].contains(&authorization.fingerprint)
}

/// What the file says of one secret.
#[derive(Clone, PartialEq)]
struct Listing {
    fingerprint: Fingerprint,
    name: String,
    quotas: Quotas,
}

/// The tokens that a running node honours.
pub struct Tokens {
    path: Option<PathBuf>,
    in_force: RwLock<BTreeMap<Key, Listing>>,
    /// By name. Each outlasts a change of the file, since connections hold it.
    meters: RwLock<BTreeMap<String, Meter>>,
    /// What was last logged, so that a mistake is not logged at every look.
    last_logged: Mutex<String>,
}

impl Tokens {
    pub fn load(path: Option<PathBuf>) -> Result<Self, NodeError> {
        let listings = path.as_deref().map(read_listings).transpose()?.unwrap_or_default();
        let (in_force, meters, last_logged) = Default::default();
        let tokens = Self { path, in_force, meters, last_logged };
        tokens.put_in_force(listings);
        Ok(tokens)
    }

    fn put_in_force(&self, listings: BTreeMap<Key, Listing>) {
        let (mut in_force, mut meters) = (self.in_force.write(), self.meters.write());
        // A token that has been renamed in the file is still the same one to its connections.
        let earlier = |key| meters.get(&in_force.get(key)?.name).cloned();
        let mut kept = BTreeMap::from_iter(
            listings.iter().filter_map(|(key, it)| Some((it.name.clone(), earlier(key)?))),
        );
        for Listing { name, quotas, .. } in listings.values() {
            quotas.apply_to(kept.entry(name.clone()).or_insert_with(Meter::counting));
        }
        (*in_force, *meters) = (listings, kept);
    }

    pub fn meters(&self) -> BTreeMap<String, Meter> {
        self.meters.read().clone()
    }

    pub fn are_required(&self) -> bool {
        self.path.is_some()
    }

    pub fn authenticate(&self, token: Option<&str>) -> Option<Authorization> {
        if !self.are_required() {
            let fingerprint = if token == Some(NODE_MARKER) { MARKED_NODES } else { Fingerprint::default() };
            return Some(Authorization {
                fingerprint,
                grants: Grants { erase: ShardRanges::all(), ..Grants::everything() },
                meter: Meter::default(),
            });
        }
        // Only a token that was issued is decoded.
        let (key, in_force) = (key_of(&hash(token?)), self.in_force.read());
        let Listing { fingerprint, name, .. } = in_force.get(&key)?;
        let meter = self.meters.read()[name].for_new_connection();
        Some(Authorization { fingerprint: *fingerprint, grants: token?.parse::<Token>().ok()?.grants, meter })
    }

    pub fn is_valid(&self, fingerprint: &Fingerprint) -> bool {
        !self.are_required()
            || *fingerprint == NODES
            || self.in_force.read().get(&key_of(fingerprint)).is_some_and(|it| it.fingerprint == *fingerprint)
    }

    /// The tokens in force, in a form that nodes can be compared by.
    pub fn file_setting(&self) -> FileSetting {
        let in_force = self.in_force.read();
        let bytes = Vec::from_iter(
            in_force.values().flat_map(|it| it.fingerprint.into_iter().chain(it.quotas.bytes())),
        );
        let value = match self.are_required() {
            true => format!("{} (checksum {:08x})", in_force.len(), checksum(&bytes)),
            false => "not required".into(),
        };
        FileSetting { file: NodeFile::Tokens, name: "tokens".into(), value }
    }

    pub fn is_file_refused(&self) -> bool {
        !self.last_logged.lock().is_empty()
    }

    /// Returns whether the tokens have changed. A file with a mistake in it changes nothing.
    pub fn reload(&self) -> bool {
        match self.path.as_deref().map(read_listings) {
            Some(Ok(in_force)) => {
                self.last_logged.lock().clear();
                let changed = in_force != *self.in_force.read();
                if changed {
                    info!(tokens = in_force.len(), "the tokens have changed");
                    self.put_in_force(in_force);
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

fn key_of(hash: &Hash) -> Key {
    *hash.last_chunk().expect("a hash is longer")
}

fn hash(token: &str) -> Hash {
    digest(&SHA256, token.trim().as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn read_listings(path: &Path) -> Result<BTreeMap<Key, Listing>, NodeError> {
    let mut in_force = BTreeMap::new();
    for entry in TokensFile::read(path)?.tokens {
        let decode = |text: &String| -> Result<Hash, NodeError> {
            let hash = BASE64_STANDARD.decode(text).ok().and_then(|hash| hash.try_into().ok());
            hash.ok_or_else(|| NodeError::mistake(path, format!("the hash of {:?} is damaged", entry.name)))
        };
        entry
            .quota
            .check()
            .map_err(|mistake| NodeError::mistake(path, format!("for {:?}, {mistake}", entry.name)))?;
        let identity = decode(entry.identity.as_ref().unwrap_or(&entry.sha256))?;
        for secret in entry.old_sha256.iter().chain([&entry.sha256]) {
            let (key, mut fingerprint) = (key_of(&decode(secret)?), identity);
            *fingerprint.last_chunk_mut().expect("a fingerprint is longer") = key;
            in_force.insert(key, Listing { fingerprint, name: entry.name.clone(), quotas: entry.quota });
        }
    }
    Ok(in_force)
}
