// An isomorphic-git client. tests/integration/other_clients.rs describes the arguments.

import fs from "node:fs";
import git from "isomorphic-git";
import http from "isomorphic-git/http/node";

const [command, url, dir, argument] = process.argv.slice(2);
if (command === "push") {
  const [source, remoteRef] = argument.split(":");
  await git.push({ fs, http, dir, url, ref: source || "main", remoteRef, delete: !source });
} else {
  await git[command]({ fs, http, dir, url, remote: "origin", depth: Number(argument) || undefined });
}
