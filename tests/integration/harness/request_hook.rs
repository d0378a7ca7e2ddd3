//! An HTTP proxy that runs a shell script around each request of an admin command.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;

use super::{EAST_1, EXECUTABLE, TestCluster};

const REJECTION: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 20\r\n\r\nthe hook has refused";

impl TestCluster {
    /// Makes `command`, which [`Self::create_admin_command`] has created, send its requests through a proxy.
    ///
    /// The proxy runs `hook` before it forwards a request, and again before it returns the response. `$1` is `before` or
    /// `after`, a colon and the last segment of the path, such as `after:git-upload-pack`. After `exit 1`, the response is
    /// an error. The script has the variables `directory`, `token`, `EXECUTABLE` and `CLUSTER`, and
    /// may edit the response in `directory/response`. `directory/requests` lists each `$1` so far.
    pub fn hook_requests(&self, command: &mut Command, directory: &Path, hook: &str) {
        let listener = TcpListener::bind(super::MOCK_ADDRESS).unwrap();
        let (mut proxied, arguments) =
            (Command::new(command.get_program()), command.get_args().collect::<Vec<_>>());
        let index = arguments.iter().position(|argument| *argument == "--dir").unwrap();
        proxied.args(&arguments[..index]).args(&arguments[index + 2..]);
        proxied.env("REFQUORUM_URL", format!("http://{}", listener.local_addr().unwrap()));
        proxied.env("REFQUORUM_TOKEN", &self.description.admin_token);
        command.get_current_dir().map(|path| proxied.current_dir(path));
        *command = proxied;

        let script = format!("echo \"$1\" >>\"$directory/requests\"\n{hook}\nexit 0");
        let (directory, cluster_directory) = (directory.to_owned(), self.get_directory().to_owned());
        let address = self.get_node(EAST_1).url.replace("http://", "");
        let forward_request = move |socket: TcpStream| {
            let (mut input, mut head) = (BufReader::new(&socket), String::new());
            while !head.ends_with("\r\n\r\n") {
                if input.read_line(&mut head)? == 0 {
                    return Ok(());
                }
            }
            let find_header = |name: &str| {
                let mut headers = head.lines().filter_map(|line| line.split_once(": "));
                headers.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
            };
            let mut body = vec![0; find_header("content-length").map_or(0, |value| value.parse().unwrap())];
            input.read_exact(&mut body)?;
            let segment = head.split([' ', '?']).nth(1).unwrap().rsplit('/').next().unwrap();
            let run_hook = |phase: &str| {
                let mut shell = Command::new("sh");
                shell.args(["-c", &script, "hook", &format!("{phase}:{segment}")]);
                shell
                    .env("directory", &directory)
                    .env("EXECUTABLE", EXECUTABLE)
                    .env("CLUSTER", &cluster_directory);
                shell.env("token", find_header("authorization").unwrap().trim_start_matches("Bearer "));
                shell.output().map(|output| output.status.success())
            };
            let mut response = Vec::new();
            if run_hook("before")? {
                let mut upstream = TcpStream::connect(&address)?;
                upstream.write_all(
                    &[head.replacen("\r\n", "\r\nConnection: close\r\n", 1).into_bytes(), body].concat(),
                )?;
                upstream.read_to_end(&mut response)?;
                std::fs::write(directory.join("response"), &response)?;
                response =
                    if run_hook("after")? { std::fs::read(directory.join("response"))? } else { Vec::new() };
            }
            (&socket).write_all(if response.is_empty() { REJECTION } else { &response })
        };
        // The command may be killed during a request.
        std::thread::spawn(move || {
            listener.incoming().for_each(|socket| _ = socket.and_then(&forward_request))
        });
    }
}
