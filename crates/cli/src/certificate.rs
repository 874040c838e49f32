//! `sennit certificate`: renews the certificates beside the cluster file.

use clap::Subcommand;
use sennit_node::renewal;

use crate::target::Target;

#[derive(Subcommand)]
pub enum Certificate {
    /// Give nodes new keys and certificates. A running node takes them up within a second of getting them
    Renew {
        /// [default: every node]
        nodes: Vec<String>,
    },
    /// Make a new authority, which signs from now on. The old one is still trusted
    NewAuthority,
    /// Stop trusting every authority but the newest. It refuses until every node's certificate has been renewed
    DropOldAuthority,
}

impl Certificate {
    pub fn run(self, target: &Target) -> anyhow::Result<()> {
        let file = target.file()?;
        match self {
            Self::Renew { nodes } => {
                renewal::renew_certificates(&file, &nodes)?.iter().for_each(|name| println!("{name}"));
                eprintln!("Copy each of those nodes' node.pem and node.key to it.");
            }
            Self::NewAuthority => {
                renewal::add_authority(&file)?;
                eprintln!(
                    "Restart every node and client with the new authority.pem. Then run `sennit certificate renew`."
                );
            }
            Self::DropOldAuthority => {
                renewal::drop_old_authorities(&file)?;
                eprintln!(
                    "Once every node has its new certificate, restart the nodes and clients with the new authority.pem."
                );
            }
        }
        Ok(())
    }
}
