//! A gitoxide client. `tests/integration/other_clients.rs` describes the arguments.

use gix::progress::Discard;
use gix::remote::{Direction, fetch::Shallow};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, command, url, directory, depth] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected COMMAND URL DIRECTORY ARGUMENT".into());
    };
    let shallow = depth.parse().map_or(Shallow::NoChange, Shallow::DepthAtRemote);
    let is_interrupted = || false;
    if command == "clone" {
        gix::prepare_clone(&**url, directory)?.with_shallow(shallow).fetch_only(Discard, &is_interrupted)?;
    } else {
        let repository = gix::open(directory)?;
        let remote = repository.find_remote("origin")?;
        let fetch = remote.connect(Direction::Fetch)?.prepare_fetch(Discard, Default::default())?;
        fetch.with_shallow(shallow).receive(Discard, &is_interrupted)?;
    }
    Ok(())
}
