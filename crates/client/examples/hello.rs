use sennit::{Client, ClientOptions, Start, Until};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = ClientOptions::from_file(".sennit/cluster.toml")?.region("east");
    let session = Client::connect(options).await?.session();
    session.append(5, "open account 17").await?;
    session.append_atomic([5, 9], "move 20 from 17 to 42").await?;

    let mut reader = session.read([5, 9], Start::Beginning, Until::End).await?;
    while let Some(entry) = reader.next().await.transpose()? {
        println!("{} on {:?}: {:?}", entry.stamp, entry.shards(), entry.data);
    }
    Ok(())
}
