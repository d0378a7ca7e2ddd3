# B475: a request of 31 KB got an error response of 217 MiB

- **Finder:** an independent tester (a model).
- **Symptom:** A read-only token sent a compressed string of 31 MiB where an array was expected, and did not read the 422. Eight such requests added 2 GiB outside the budget.
- **Cause:** Serde's message quotes the whole string with escapes, and the response had no limit. The parser's own message, and a vector of empty strings, also exceeded the body's charge of four times its size.
- **Fix:** Messages are formatted through a writer that stops at 8 KiB. Before a body is parsed, its quotes and its bytes from 0x7f on give an upper estimate of the parser's memory, and the excess is charged.
- **Rejected options, none built:** `serde_json` builds its message before the caller sees it, so only a wrapper of every visitor could avoid that allocation. A higher factor for all bodies would refuse ordinary large commits earlier.
- **Cost:** One more pass over a JSON body above 4 KiB. Text that is not ASCII is charged seven times its size, instead of four times.
- **Tests:** `request_resources::bounds_the_error_and_charges_the_parser_for_a_large_json_body`.
