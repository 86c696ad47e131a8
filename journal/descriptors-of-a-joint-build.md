# Can a descriptor outlive the last client?

`test_no_descriptor_outlives_the_last_client` once timed out with a debug build of the extension. No race was found.

| Debug build of the extension | Result, with 8 processes on 2 cores |
|---|---|
| Built alone, as maturin does | No descriptor or thread stayed after any of 8,240 clients, closed or dropped, with or without calls in flight |
| Built in one Cargo command with the `kvfence` executable | Two sockets stayed in each of 8 processes |

Cargo then enables tokio's `signal` feature for the extension too, and tokio keeps one socket pair for the life of the process.
That is the likely cause; the command of the original build is unknown. Build the extension in a command of its own.
