//! `sennit group`: lists, describes and deletes consumer groups. `sennit read --group` joins one.

use clap::Subcommand;
use sennit::GroupStatus;
use serde_json::json;

use crate::target::Target;

#[derive(Subcommand)]
pub enum Group {
    /// Show the name of each group that the region knows of
    List {
        /// Print {"name": "…"} for each
        #[arg(long)]
        json: bool,
    },
    /// Show a group's lag in the region, and each shard's owner
    Describe {
        name: String,
        /// Print it all as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Forget the places of a group that has no live member. The next to join starts it again, at its --from
    Delete { name: String },
}

impl Group {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let client = target.connect().await?;
        match self {
            Self::List { json: false } => client.groups().await?.iter().for_each(|name| println!("{name}")),
            Self::List { json: true } => {
                client.groups().await?.iter().for_each(|name| println!("{}", json!({ "name": name })))
            }
            Self::Describe { name, json: true } => println!("{}", json!(client.describe_group(&name).await?)),
            Self::Describe { name, json: false } => print(&client.describe_group(&name).await?),
            Self::Delete { name } => client.delete_group(&name).await?,
        }
        Ok(())
    }
}

fn print(group: &GroupStatus) {
    println!("{group}");
    for lag in &group.shards {
        let owner = group.members.iter().find(|member| member.shards.contains(&lag.shard));
        let owner = owner.map_or("no member".into(), |member| format!("member {}", member.id));
        println!("  {}/{}\t{owner}\tlag {}", group.topic, lag.shard, lag.lag_entries);
    }
}
