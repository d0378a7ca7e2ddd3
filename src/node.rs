//! The `node` and `init` commands.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use refquorum_config::{LogFormat, NodeConfig};
use refquorum_server::LogWriter;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Logs to standard error, at the levels that `RUST_LOG` selects.
fn initialize_logging(log_format: LogFormat) -> Result<()> {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter.context("invalid RUST_LOG")?)
        .with_writer(|| LogWriter);
    match log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
    LogWriter::start_output().context("cannot start the thread of the log")
}

/// Replaces this process by a new one with the same id and arguments, and returns only the error if that fails.
fn restart_process() -> anyhow::Error {
    LogWriter::drain_queue();
    let mut arguments = std::env::args_os();
    let error =
        Command::new("/proc/self/exe").arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    anyhow::Error::new(error).context("cannot restart after damage to the index")
}

pub fn run_node(config_file: &Path) -> Result<()> {
    let config = NodeConfig::load_file(config_file)?;
    initialize_logging(config.log_format)?;
    refquorum_dev::raise_descriptor_limit().context("cannot raise the descriptor limit")?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(if std::env::var("EXPERIMENTS").is_ok_and(|letters| letters.contains('w')) { 2 } else { config.worker_threads })
        .thread_name("worker")
        .on_thread_start(refquorum_cluster::raise_worker_priority)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let run_server = async {
            let result = refquorum_server::run_node(config).await;
            // If damage to the index has failed the start, the other branch must see that first.
            tokio::task::yield_now().await;
            result
        };
        tokio::select! {
            biased;
            () = refquorum_cluster::wait_for_index_damage() => Err(restart_process()),
            result = run_server => Ok(result?),
        }
    });
    // Everything acknowledged is durable, so unfinished background work must not delay the exit.
    runtime.shutdown_background();
    LogWriter::drain_queue();
    result
}

pub fn initialize_node(config_file: &Path) -> Result<()> {
    let config = NodeConfig::load_file(config_file)?;
    initialize_logging(config.log_format)?;
    match refquorum_cluster::initialize_node(&config)? {
        refquorum_cluster::Initialization::Founder => println!(
            "initialized {} in {}; a new cluster also needs `refquorum create-cluster`, once, on node {}",
            config.name,
            config.data_directory.display(),
            config.find_first_founder().unwrap_or_default()
        ),
        refquorum_cluster::Initialization::Unchanged(reason) => {
            println!("{} is unchanged: {reason}", config.name)
        }
    }
    Ok(())
}

pub fn request_founding(config_file: &Path) -> Result<()> {
    refquorum_cluster::request_founding(&NodeConfig::load_file(config_file)?)?;
    println!(
        "the cluster is created once all of `peers` are initialized and running, unless one of them has a cluster"
    );
    Ok(())
}
