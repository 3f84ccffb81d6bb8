# Holding acts to their proposals

## The problem

Validators know no contract, so an act is any script that a majority of the banks signed. Stock
wallets sign only what they build from a proposal, but two banks of three with altered software could
assign the key of the pool's total. Every later draw could then be read, no wallet warned, and the
audit passed. The same route could assign the total itself, open room from nothing, or replace a
member's keys.

## Options

| | Why not, or why |
| --- | --- |
| Validators refuse scripts on certain fields | They would have to know the pool. A majority of the banks also runs most of them |
| Wallets watch a list of fields | Covers only the attacks that someone thought of. A registry root that hides a made-up member changes no watched value |
| **Readers build each act again from its proposal** | Whatever is not a known measure fails, with the code that banks already sign by |

The list is kept for three things, the total's key, openers and interval, because acts of format 1
have no proposal. A store that the last release wrote may have applied such an act already. Reading
the whole feed again would find it, at gigabytes for each peak day. So a wallet that resumes from a
seal of format 1 fetches only the genesis, and compares. It proves nothing before it reads the
switch, so the comparison always comes first.

## What it costs

- A majority can stop every wallet, where before it could rob them. It could always freeze the pool.
- What a measure does, and its title, are now part of the format. A test pins the motions.
- Nothing in the rebuilding may depend on the machine. So names are judged by Unicode's tables only
  when they are proposed and signed. Before, a later ICU could have made a member's name invalid and
  stopped every wallet.
- A raise holds its openings twice, so at most 64 banks take part in one.
- An act is rebuilt on the seal before it. Two acts in one seal would fail, which honest banks cannot
  produce while each proposal names the next number. Proposals that do not void each other will have
  to run one act's scripts before rebuilding the next.

## Openings

The blindings of a raise cancel in pairs, and I had taken that to tie each opening to its bank. It
does not: whoever gathers them can replace all of them with its own, at any blindings that add up to
zero. Each opening now proves who made it, and a bank signs only after reading its own.
