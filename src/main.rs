//! The `refquorum` command.

mod keys;
mod node;

use std::ffi::c_long;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
/// A freed block of this size returns to the kernel at once instead of after 4 s. The tables of a large push grow
/// by doubling, so their old copies would otherwise stay resident. See `journal/push-memory.md`.
const IMMEDIATE_PURGE_KIB: c_long = 4096;

/// Replicated Git storage with per-ref quorum commit
#[derive(Parser)]
#[command(name = "refquorum", version)]
enum Command {
    /// Run one storage node until SIGINT or SIGTERM
    Node {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Let a new node take part in the creation of a cluster. It changes no other node, and no member of a cluster
    Init {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Create a new, empty cluster. Run it once, by hand, on the first node of `peers` by name, after `init`
    CreateCluster {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Create certificates, token keys and admin tokens
    #[command(subcommand)]
    Keys(keys::KeysCommand),
    #[command(flatten)]
    Admin(refquorum_admin::AdminCommand),
    /// Run and control a local cluster with injected site delays
    Dev(refquorum_dev::DevArguments),
    /// Generate load and check every answer
    Bench(Box<refquorum_bench::BenchArguments>),
    /// Record a client history while nodes fail, and check it against the guarantees
    Check(refquorum_check::CheckArguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Node { config } => node::run_node(&config)?,
        Command::Init { config } => node::initialize_node(&config)?,
        Command::CreateCluster { config } => node::request_founding(&config)?,
        Command::Keys(command) => keys::run_keys_command(command)?,
        Command::Admin(command) => return refquorum_admin::run_admin_command(command),
        Command::Dev(arguments) => refquorum_dev::run_dev(arguments)?,
        Command::Bench(arguments) => return refquorum_bench::run_bench(*arguments),
        Command::Check(arguments) => return refquorum_check::run_check(&arguments),
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_KIB);
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
