//! `sennit token`: edits the tokens file beside the cluster file.

use std::io::IsTerminal;

use clap::Subcommand;
use sennit_node::TokensFile;
use sennit_node::provision::TOKENS_FILE;
use sennit_wire::{Grants, Malformed, ShardRanges};

use crate::exit::Exit;
use crate::target::{Target, read_cluster};

#[derive(Subcommand)]
pub enum Token {
    /// Make a token and print it. It is not stored, so it cannot be shown again
    Add {
        name: String,
        /// The shards and topics that it may append to, as in 3,10-19,orders or all. It may create those topics
        #[arg(long, value_name = "SHARDS", default_value = "none")]
        append: Granted,
        /// The shards and topics that it may read
        #[arg(long, value_name = "SHARDS", default_value = "none")]
        read: Granted,
        /// The shards and topics that it may trim. It may change those topics' retention
        #[arg(long, value_name = "SHARDS", default_value = "none")]
        trim: Granted,
        /// The shards and topics that it may erase, in every region. No other grant allows that
        #[arg(long, value_name = "SHARDS", default_value = "none")]
        erase: Granted,
        /// Let it use `sennit admin`, and trim anything
        #[arg(long)]
        admin: bool,
    },
    /// Read a token from stdin, and print a new secret for it, with the same grants, named writers and idempotency keys. Its old secrets work until `revoke --old`
    Renew { name: String },
    /// Withdraw a token, and close its connections
    Revoke {
        name: String,
        /// Withdraw only the secrets from before its last renewal
        #[arg(long)]
        old: bool,
    },
    /// Limit the bytes a second that a token may send or read through each node. Its clients are slowed, and not failed
    #[command(group = clap::ArgGroup::new("rates").required(true).multiple(true))]
    Quota {
        name: String,
        /// For its appends, as in 10MB, 512KiB or unlimited
        #[arg(long, value_name = "RATE", group = "rates")]
        append: Option<Rate>,
        /// For its reads
        #[arg(long, value_name = "RATE", group = "rates")]
        read: Option<Rate>,
    },
    /// Show each token's name, grants and quotas
    List,
}

/// A token holds only the hashes of topics, so the tokens file notes the list as it was written.
#[derive(Clone)]
pub struct Granted(ShardRanges, String);

impl std::str::FromStr for Granted {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        Ok(Self(text.parse()?, text.into()))
    }
}

/// In bytes a second. None is no limit.
#[derive(Clone, Copy)]
pub struct Rate(Option<u64>);

impl std::str::FromStr for Rate {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        match text.strip_suffix("/s").unwrap_or(text).parse::<bytesize::ByteSize>() {
            _ if text == "unlimited" => Ok(Self(None)),
            Ok(size) => Ok(Self(Some(size.as_u64()))),
            Err(_) => Err(Malformed("a rate is bytes a second, as in 10MB or 512KiB, or unlimited")),
        }
    }
}

impl Token {
    pub fn run(self, target: &Target) -> anyhow::Result<()> {
        let path = target.file()?.with_file_name(TOKENS_FILE);
        match self {
            Self::Add {
                name,
                append: Granted(append, appends),
                read: Granted(read, reads),
                trim: Granted(trim, trims),
                erase: Granted(erase, erases),
                admin,
            } => {
                let shards = read_cluster(&target.file()?)?.shards;
                let last = |ranges: &ShardRanges| {
                    let numbered = ranges.0.iter().filter(|(_, last)| last.topic().is_none());
                    numbered.map(|(_, last)| last.number()).max().filter(|_| !ranges.is_all())
                };
                if let Some(last) = last(&append)
                    .max(last(&read))
                    .max(last(&trim))
                    .max(last(&erase))
                    .filter(|last| *last >= shards)
                {
                    return Err(Exit::usage(format!("there is no shard {last}; the cluster has {shards}")));
                }
                let trims = if trim.is_empty() { String::new() } else { format!("; trim {trims}") };
                let erases = if erase.is_empty() { String::new() } else { format!("; erase {erases}") };
                let note = format!(
                    "append {appends}; read {reads}{trims}{erases}{}",
                    if admin { "; admin" } else { "" }
                );
                println!(
                    "{}",
                    TokensFile::add_noted(&path, &name, Grants { append, read, trim, erase, admin }, note)?
                );
            }
            Self::Renew { name } => {
                if std::io::stdin().is_terminal() {
                    eprint!("The present token: ");
                }
                let mut present = String::new();
                std::io::stdin().read_line(&mut present)?;
                println!("{}", TokensFile::renew(&path, &name, present.trim_start_matches('\u{feff}'))?);
            }
            Self::Revoke { name, old: true } => TokensFile::revoke_old(&path, &name)?,
            Self::Revoke { name, old: false } => TokensFile::revoke(&path, &name)?,
            Self::Quota { name, append, read } => {
                let quotas = TokensFile::change_quotas(&path, &name, |quotas| {
                    quotas.append_bytes_per_s = append.map_or(quotas.append_bytes_per_s, |it| it.0);
                    quotas.read_bytes_per_s = read.map_or(quotas.read_bytes_per_s, |it| it.0);
                })?;
                println!("{name}\t{quotas}");
            }
            Self::List => {
                for token in TokensFile::read(&path)?.tokens {
                    let old = token.old_sha256.len();
                    let columns = [
                        Some(token.name),
                        Some(token.note),
                        (!token.quota.is_empty()).then(|| token.quota.to_string()),
                        (old > 0).then(|| format!("old secrets that still work: {old}")),
                    ];
                    println!("{}", Vec::from_iter(columns.into_iter().flatten()).join("\t"));
                }
                return Ok(());
            }
        }
        eprintln!("This takes effect on a node once you have copied {} to it.", path.display());
        Ok(())
    }
}
