//! The `keys` commands.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use refquorum_config::{CertificateAuthority, TokenKeys};

#[derive(clap::Subcommand)]
pub enum KeysCommand {
    /// Create the cluster's certificate authority as ca.pem and ca.key
    CreateCa {
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Create NODE.pem and NODE.key for each node, signed by the certificate authority in DIR
    CreateNode {
        #[arg(value_name = "NODE", required = true)]
        node_names: Vec<String>,
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Create a token key file with one key
    CreateTokenKey(TokenKeyFile),
    /// Append a token key that only verifies, and print its id
    AddTokenKey(TokenKeyFile),
    /// Make a token key the signing key; do this after every node has loaded it
    PromoteTokenKey {
        id: String,
        #[command(flatten)]
        key_file: TokenKeyFile,
    },
    /// Remove a token key, which invalidates the tokens that it signed
    RemoveTokenKey {
        id: String,
        #[command(flatten)]
        key_file: TokenKeyFile,
    },
    /// Print a new admin token
    AdminToken {
        /// How long the token is valid
        #[arg(long, value_name = "DURATION", default_value = "1day", value_parser = humantime::parse_duration)]
        ttl: Duration,
        #[command(flatten)]
        key_file: TokenKeyFile,
    },
}

#[derive(clap::Args)]
pub struct TokenKeyFile {
    /// The token key file
    #[arg(long = "file", value_name = "FILE")]
    path: PathBuf,
}

impl TokenKeyFile {
    fn update_keys<T>(&self, update: impl FnOnce(&mut TokenKeys) -> Result<T>) -> Result<T> {
        let mut keys = TokenKeys::load_file(&self.path)?;
        let output = update(&mut keys)?;
        keys.replace_file(&self.path)?;
        Ok(output)
    }
}

fn get_pem_paths(directory: &Path, name: &str) -> (PathBuf, PathBuf) {
    (directory.join(format!("{name}.pem")), directory.join(format!("{name}.key")))
}

pub fn run_keys_command(command: KeysCommand) -> Result<()> {
    match command {
        KeysCommand::CreateCa { directory } => {
            let (certificate_file, key_file) = get_pem_paths(&directory, "ca");
            CertificateAuthority::generate_new()?
                .get_key_and_certificate()
                .create_files(&certificate_file, &key_file)?;
        }
        KeysCommand::CreateNode { node_names, directory } => {
            let (ca_certificate_file, ca_key_file) = get_pem_paths(&directory, "ca");
            let authority = CertificateAuthority::load_files(&ca_certificate_file, &ca_key_file)?;
            for node_name in node_names {
                let (certificate_file, key_file) = get_pem_paths(&directory, &node_name);
                authority.issue_node_certificate(&node_name)?.create_files(&certificate_file, &key_file)?;
            }
        }
        KeysCommand::CreateTokenKey(key_file) => TokenKeys::generate_new().create_file(&key_file.path)?,
        KeysCommand::AddTokenKey(key_file) => {
            println!("{}", key_file.update_keys(|keys| Ok(keys.add_key().id.clone()))?)
        }
        KeysCommand::PromoteTokenKey { id, key_file } => {
            key_file.update_keys(|keys| Ok(keys.promote_key(&id)?))?
        }
        KeysCommand::RemoveTokenKey { id, key_file } => {
            key_file.update_keys(|keys| Ok(keys.remove_key(&id)?))?
        }
        KeysCommand::AdminToken { ttl, key_file } => {
            let keys = TokenKeys::load_file(&key_file.path)?;
            println!("{}", refquorum_server::sign_admin_token(&keys, ttl));
        }
    }
    Ok(())
}
