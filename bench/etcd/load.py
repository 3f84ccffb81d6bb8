#!/usr/bin/python3
"""Offers etcd an open-loop load like pledger's, without proofs, and prints its rate and waits.

Each transaction checks that two random keys are new, and stores them with 1,100 bytes.
Needs Debian's python3-etcd3. Start the members with the `member` script beside this file.
"""

import argparse
import asyncio
import math
import multiprocessing
import os
import random
import time

import grpc
from etcd3 import etcdrpc

Sample = tuple[float, float]  # When it was answered, and its wait; infinite if it failed.


def transaction() -> etcdrpc.TxnRequest:
    keys = [os.urandom(32), os.urandom(32)]
    is_new = dict(result=etcdrpc.Compare.EQUAL, target=etcdrpc.Compare.CREATE, create_revision=0)
    puts = [etcdrpc.PutRequest(key=key, value=os.urandom(550)) for key in keys]
    return etcdrpc.TxnRequest(
        compare=[etcdrpc.Compare(key=key, **is_new) for key in keys],
        success=[etcdrpc.RequestOp(request_put=put) for put in puts],
    )


async def send(member: etcdrpc.KVStub, due: float) -> Sample:
    try:
        succeeded = (await member.Txn(transaction(), timeout=15)).succeeded
    except grpc.RpcError:
        succeeded = False
    now = time.time()
    return now, now - due if succeeded else math.inf


async def offer(options: argparse.Namespace) -> list[Sample]:
    channels = [
        grpc.aio.insecure_channel(f"{host}:{12000 + index}")
        for index, host in enumerate(options.hosts)
    ]
    await asyncio.gather(*(channel.channel_ready() for channel in channels))
    members = [etcdrpc.KVStub(channel) for channel in channels]
    calls = []
    due = options.start_at
    while due < options.start_at + options.seconds:
        await asyncio.sleep(max(0, due - time.time()))
        calls.append(asyncio.create_task(send(random.choice(members), due)))
        due += random.expovariate(options.rate / options.processes)
    return await asyncio.gather(*calls)


def run_process(options: argparse.Namespace) -> list[Sample]:
    return asyncio.run(offer(options))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--rate", type=float, required=True, help="of this machine, a second")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--start-at", type=float, default=time.time() + 3, help="Unix time")
    options = parser.parse_args()
    with multiprocessing.Pool(options.processes) as pool:
        parts = pool.map(run_process, [options] * options.processes, chunksize=1)
    samples = [sample for part in parts for sample in part]
    waits = sorted(wait for _, wait in samples if wait < math.inf) or [math.inf]
    end = options.start_at + options.seconds
    in_time = sum(1 for at, wait in samples if wait < math.inf and at <= end)
    failed = sum(1 for _, wait in samples if wait == math.inf)
    print(
        f"offered {len(samples) / options.seconds:.0f}/s "
        f"committed {in_time / options.seconds:.0f}/s"
        f" failed {failed} p50 {waits[len(waits) // 2]:.3f} s"
        f" p99 {waits[len(waits) * 99 // 100]:.3f} s"
    )


if __name__ == "__main__":
    main()
