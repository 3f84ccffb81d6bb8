# Many requests in one call

## The problem

A call waits over a second for its answer. At 1,800 requests a second over HTTP/1.1, a short delay filled the 4,000 connections that one address may have, and 73% of calls were reset.

## Options

| Design | Why not, or why |
| --- | --- |
| More connections, or only HTTP/2 | Many programs have neither at hand, and each request still pays for a call |
| Entering without a wait, and reading the events | It works already, but the program must join two streams, and an event comes up to a seal after the answer |
| A file | It is checked and entered whole, and has no answer for each row as that comes |
| An array of requests, and an array of answers | All wait for the slowest, which may await an approval |
| **An array of requests, and a line for each answer** | Each request goes through the code of a call of its own, so repeats, conflicts and approvals have no second set of rules |

## The cost

At 1,800 requests a second, in calls 5 ms apart, on a machine with other heavy load:

| CPU time for each request | 0.4, with a call for each | Now |
| --- | --- | --- |
| The wallet's loop | 202 µs | 103 µs |
| HTTP | 58 µs | 19 µs |
| Disk | 28 µs | 17 µs |

The loop's gain is not the call's alone. It includes the [one judge](one-judge.md), and keeping the patterns of references in memory, which each request had read from the store four times.
The floor is about 30 µs. Looking requests up in SQLite is 9% of the loop, planning 7%, parsing 6% and writing answers 10%. The loop is a fifth busy when the 32 cores are nearly full, so we stopped there.
