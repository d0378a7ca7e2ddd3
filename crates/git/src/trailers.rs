//! Adds a trailer to a commit message, by the rules of Git's `trailer.c` under its default configuration.

/// Git ignores this line and the rest of the message.
const SCISSORS_LINE: &str = "# ------------------------ >8 ------------------------\n";
const GENERATED_PREFIXES: [&str; 2] = ["Signed-off-by: ", "(cherry picked from commit "];
const WHITESPACE: [char; 4] = [' ', '\t', '\r', '\n'];

fn is_blank(line: &str) -> bool {
    line.trim_start_matches(WHITESPACE).is_empty()
}

fn is_trailer(line: &str) -> bool {
    let token = line.split_once(':').map_or("", |(token, _)| token.trim_end_matches([' ', '\t']));
    !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

/// Returns the length of `message` without its final comments, empty lines and list of conflicts.
fn find_content_end(message: &str) -> usize {
    let (mut offset, mut end, mut is_in_conflicts) = (0, 0, false);
    for line in message.split_inclusive('\n') {
        offset += line.len();
        if line == "Conflicts:\n" {
            is_in_conflicts = true;
        } else if !(line.starts_with(['#', '\n']) || (is_in_conflicts && line.starts_with('\t'))) {
            (end, is_in_conflicts) = (offset, false);
        }
    }
    end
}

/// The block is the last paragraph, unless that is the title. All of its lines are trailers, or a quarter of them if
/// Git has generated one.
fn ends_with_trailer_block(content: &str) -> bool {
    let (mut trailer_count, mut other_count, mut continuation_count) = (0_usize, 0, 0);
    let mut has_generated_trailer = false;
    for line in content.trim_matches(WHITESPACE).rsplit('\n') {
        let is_generated = GENERATED_PREFIXES.iter().any(|prefix| line.starts_with(prefix));
        if is_blank(line) {
            let max_other_count = if has_generated_trailer { 3 * trailer_count } else { 0 };
            return trailer_count > 0 && other_count + continuation_count <= max_other_count;
        } else if is_generated || is_trailer(line) {
            has_generated_trailer |= is_generated;
            (trailer_count, continuation_count) = (trailer_count + 1, 0);
        } else if line.starts_with(WHITESPACE) {
            continuation_count += 1;
        } else {
            other_count += std::mem::take(&mut continuation_count) + usize::from(!line.starts_with('#'));
        }
    }
    false
}

/// Adds the line `trailer` to the trailer block of `message`, or starts one. `message` ends with a newline.
pub fn add_trailer(message: &mut String, trailer: &str) {
    let cutoff = message.split_inclusive('\n').take_while(|line| *line != SCISSORS_LINE).map(str::len).sum();
    let content = &message[..find_content_end(&message[..cutoff])];
    if ends_with_trailer_block(content) {
        let block_end =
            content.split_inclusive('\n').rev().skip_while(|line| is_blank(line)).map(str::len).sum();
        message.insert_str(block_end, &format!("{trailer}\n"));
    } else {
        message.insert_str(cutoff, &format!("\n{trailer}\n"));
    }
}
