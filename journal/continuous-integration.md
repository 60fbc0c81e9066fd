# Keeping CI short

`.ci/run` took 891 s on 32 cores before deposits and catalogs were added. Cargo runs one test binary at a time, and most of the
slow ones wait for the product's timers. These times are from single runs on 32 shared cores, at a load of 10 to 50.

| Suite | Time, s | What takes it |
| --- | --- | --- |
| `end_to_end` | 190 | Four catalog tests of 51 to 82 s, in which a mirror polls for editions at least 10 s apart on average; 3,000 downloads in 66 s |
| The simulator's `promises` | 146 | 980 s of CPU, of which the busy relay's test is 96 s |
| `anonymity` | 83 | CPU |
| The test network's `faults` and `harness` | 70 and 39 | The durations of their scenarios |
| `node` | 49 | Not examined |

| Option | Result |
| --- | --- |
| Run the suites in parallel, after all compilation has ended | Chosen. Suites in virtual time get the lowest priority, so that real nodes do not starve. Below 16 cores, stages run one at a time. |
| One binary for all suites | Chosen. `cargo build -p vesna` selects other features than the workspace's tests, so it compiles again, and would replace the file while another suite runs it. |
| `opt-level = 3` for the protocol and the simulator in tests | Two slow tests took 16.3 and 89 s of CPU instead of 17.5 and 96 s. The build took 236 s of CPU, against 116 s for an incremental one at level 1. Rejected. |
| Shorter timers in tests | Not tried. It needs a setting that only tests use, and they would no longer run the shipped defaults. |

The simulator's tests share one thread pool, in which a waiting test runs the work of others. So `--report-time` misleads there: a
test that takes 0.04 s alone was reported at 146 s.

The first run of the fuzz targets found that `vesna-proto` no longer compiled outside the workspace, and the first check of links
found one dead anchor. Two runs of 150 s for each target, with 4.3 million inputs in all, found no panic.

## Five minutes on 8 cores

The README's test command must take under five minutes on 8 cores, after the build. Each row is one run under `taskset`, on a machine
with a load average of 35 to 115 on 32 cores. The 948 tests need 21 minutes of CPU, so 8 cores need at least 155 s.

| Option | Time, s | Result |
| --- | --- | --- |
| `cargo test --workspace` | 280 for `end_to_end` alone, with 8 threads and without `taskset` | Its 190 tests mostly wait for timers. |
| The same with 32 threads | 554 | Cargo runs one binary at a time. For about 290 s, the running one mostly waits. |
| `cargo test`, without the tools, with 32 threads | About 215, as the sum of its binaries | Rejected: it leaves out the promises. |
| cargo-nextest | Not tried | A fresh machine would have to build it first. |
| `tests/run`: CI's parallel stages, with 32 threads for `end_to_end` | 207 | Chosen. No test changed. |

From a fresh clone, the demo took 114 s and 4 minutes of CPU, and building the tests took 26 minutes of CPU.
