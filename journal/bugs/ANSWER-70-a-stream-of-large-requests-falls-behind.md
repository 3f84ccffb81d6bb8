# ANSWER-70: a stream of large requests falls behind

**Open.** Every answer is right and in its clerk's order, but the queue grows for as long as the program runs.

**How it shows.** One program in Hong Kong sends 100 draws and repayments a second, each of a fortieth to a third of its limit. It does not know its balance, so a sixth are refused. This writes 25 s of that:

    python3 - >stream.jsonl <<'END'
    import json, random
    firm = {"party": "exporter-0001"}
    lines = [{"op": "member", "party": "bank-01", "role": "bank", "share": "1000000.00"},
             {"op": "member", **firm, "role": "exporter", "region": "hongkong"},
             {"op": "open", **firm, "bank": "bank-01", "limit": "100000.00", "drawn": "0.00"}]
    lines += [{"at": n / 100, "op": random.choice(["draw", "repay"]), **firm, "clerk": "erp",
               "ref": f"R-{n}", "amount": f"{random.randrange(2500, 33333)}.00"} for n in range(2500)]
    print(*map(json.dumps, lines), sep="\n")
    END
    build/pledger bench --workload stream.jsonl --results results.jsonl --prover delay \
        --regions bench/regions.json --validators 7 --first-leader frankfurt

Two runs of such a stream on a busy machine had p99s of 22.2 and 23.6 s. The median of their last fifth was 19.3 and 22.1 s.

**Cause.** A transaction holds its net amount and its largest request until its change comes back. Here that is most of the limit, so seldom can two be under way. [The study of such streams](../notes-for-a-rush.md#streams-of-other-shapes) has the figures.

**Why it is not a limit.** A stream that draws and repays nine tenths of the limit in turn is at [the format's bound](../log-of-outcomes.md#weaving). This one gets 39 requests a second, and its bound is only estimated, at 60. Nobody has proved that the gap cannot be closed, or that 100 is out of reach.

**Why no fix was tried in 0.7.** Each of this stream's transactions refuses a request for lack of what it takes itself. It therefore needs the seal of the one before, which takes 0.67 s from Hong Kong. That alone allows at most 95 requests a second, whatever the notes are. Only a refusal that need never have been true of the ledger would lift that, and [that is a weaker promise](../refusals-beside-grants.md#what-is-left).

**Test.** `FullLimit.AStreamOfLargeRequests…` is expected to fail. After ten seconds of the stream, its longest wait is 17 s.
