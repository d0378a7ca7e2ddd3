//! The operator's client: the `cluster`, `repo`, `events` and `token` commands. It uses only the public HTTP API and
//! the `git` program.

mod bulk;
mod client;
mod cluster;
mod connection;
mod divergence;
mod events;
mod history;
mod load;
mod output;
mod recovery;
mod repository;
mod stop_check;
mod synced_file;
mod token;
mod transfer;
mod verification;

use std::io;
use std::process::ExitCode;

use anyhow::Result;

use crate::client::Client;
use crate::connection::ConnectionArguments;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Show the cluster's status and change its membership
    Cluster(GroupArguments<cluster::ClusterCommand>),
    /// Manage, verify, import, export and restore repositories
    Repo(GroupArguments<repository::RepositoryCommand>),
    /// Print the changes of one repository or of all
    Events(events::EventsArguments),
    /// Issue and revoke tokens
    Token(GroupArguments<token::TokenCommand>),
}

#[derive(clap::Args)]
pub struct GroupArguments<C: clap::Subcommand> {
    #[command(subcommand)]
    command: C,
    /// Print JSON instead of tables
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl<C: clap::Subcommand> GroupArguments<C> {
    fn run_with(self, run_command: fn(&Client, Output, C) -> Result<()>) -> Result<()> {
        run_command(&self.connection.create_client()?, Output { is_json: self.json }, self.command)
    }
}

pub fn run_admin_command(command: AdminCommand) -> Result<ExitCode> {
    let result = match command {
        AdminCommand::Cluster(arguments) => arguments.run_with(cluster::run_cluster_command),
        // This command also works without a cluster.
        AdminCommand::Repo(GroupArguments {
            command: repository::RepositoryCommand::PruneExports(arguments),
            json,
            connection,
        }) => {
            let client = connection.create_client().ok();
            transfer::prune::prune_exports(client.as_ref(), Output { is_json: json }, &arguments)
        }
        AdminCommand::Repo(arguments) => arguments.run_with(repository::run_repository_command),
        AdminCommand::Events(arguments) => events::print_events(arguments),
        AdminCommand::Token(arguments) => arguments.run_with(token::run_token_command),
    };
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match result {
        // The reader of standard output has exited, as `head` does.
        Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => Ok(ExitCode::FAILURE),
        result => result.map(|()| ExitCode::SUCCESS),
    }
}
