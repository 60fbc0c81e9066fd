# Reading tags in a child process

## The problem

The node parses any file that is merely copied into a share. Independent tests [ended it with three crafted tags](bugs/crafted-tag-ends-the-node.md), through the stack, memory and time. Each earlier defence was a
guard in front of a library: a caught panic, a limit on seeks, and a second parser that counted frames. That parser failed open, and covered one library of two.

## Options

| Option | Verdict |
| --- | --- |
| Call the libraries only for a tag that the node's own parser accepts | It ends the three known cases, but the two parsers can disagree, and it covers only ID3. |
| A thread with a large stack | It confines neither memory nor time, and cannot be cancelled. |
| A process for each file | Each start costs more than parsing a file, and a library may have a million. |
| **A process for each batch of files** | Chosen. A hashing thread, a preview or a `publish` starts one at its first file, and ends it after its last. An idle node has none. |

## Details that mattered

- The child opens the path itself, since passing a descriptor differs on each system. So the request has the file's state, and the child refuses any other: otherwise a file that is swapped during hashing could lend its clean tags to another.
- The child confirms that it has opened the file before it parses. Without that, a program that cannot be started would flag a whole library, and the cache would keep that result.
- A file gets a second child before it is flagged, because Ctrl-C and a service manager signal the child too.
- The limit is on CPU time, so a slow disk or a suspended computer flags nothing. Windows has no such limit without `unsafe` code, so there the parent counts its own polls, and memory is bounded only by that time.
- On Linux the program is `/proc/self/exe`, which survives a package upgrade under a running node. An independent test found that a node in a chroot without `/proc` then offered nothing, so there it is the name by which the node was started.
- The caught panic and the two cheap guards stay inside the child. They no longer protect the node, but they keep one library's tags when the other fails, and save seconds on a damaged file.

## Cost

While a batch is read, up to four more processes run. [Sharing and previews take longer](measurements/cost-of-the-fixes.md), by this and the other fixes together. A crafted file costs one hashing thread up to 12 s, once.
