# One series from several holders

## Problem

The command line and the page each sorted results by directory and name, and the player had a third rule. A series that two holders
kept in different directories was listed in two parts. If both had every episode, each result got the directory of whichever hit
came first, so the parts were random, and so were the directories on disk.

## Where the order is decided

| Option | Verdict |
| --- | --- |
| A sort key on each result | Whether `01.mp3` and `02.mp3` of two directories are one series depends on the other results, so keys would change and results be sent again. |
| **The whole order on each progress line** | Chosen. It also carries the gaps and what "Download all" includes. The node sends it 0.1 s after a change, or 0.4 ms for each result if that is longer, and the command line lost its own timer and thread. |

## What a series is

| Option | Fails on |
| --- | --- |
| Sort by name alone | Two books of `01.mp3` to `20.mp3` are interleaved. |
| Names that differ in digits only | `Хроника 1 Прага` and `Хроника 2 Москва`; `Khronika_002` |
| **The words before the first number, unless the numbers collide** | Two series of one name that happen to have disjoint numbers are listed as one. |

## Which directory

Giving a whole series its most frequent directory would turn `Петров/Интервью 2.mp3` into `Иванов/Интервью 2.mp3`, which is a false
statement about a recording. So directories are unified only where one hash was seen in both. Two holders without a common episode
still give two directories on disk, and one list and one order in the player.
