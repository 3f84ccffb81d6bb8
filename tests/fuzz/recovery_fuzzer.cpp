// A survivor's testimony as the drafter gets it, and the act as a bank gets it. A fuzzer would
// never guess a proof, so the input spoils true ones: each three bytes are an offset and what to
// add there.
#include "base/check.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace {

using namespace pledger;
using namespace pledger::validator;
using namespace pledger::validator::testing;

Bytes spoilt(Bytes bytes, ByteView edits) {
  for (; edits.size() >= 3; edits = edits.subspan(3)) {
    bytes[(edits[0] << 8 | edits[1]) % bytes.size()] += edits[2];
  }
  return bytes;
}

struct Outage {
  Outage() {
    PLEDGER_CHECK(story.fill_seals(1, 2) && is_committed(story.call(1, story.transaction())));
    for (const ValidatorId id : {0, 2}) story.cluster.kill(id);
    drafters_disk = story.cluster.disk(0);
    act = enacted(story.cluster, draft_at(story.cluster, 0).value());
  }

  Story story{3};
  store::MemoryFileSystem drafters_disk;
  RecoveryAct act;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static Outage outage;
  Cluster& cluster = outage.story.cluster;
  const ByteView edits(data, size);

  const auto act = decode_recovery_act(spoilt(encode_recovery_act(outage.act), edits));
  if (act &&
      check_enacted(cluster.genesis().charter, *act, proof::MockVerifier(proof::CpuCost{}))) {
    PLEDGER_CHECK(act->terms() == outage.act.terms() && act->tail == outage.act.tail);
  }

  const auto ask = [&](const ledger::ValidatorIds& witnesses, order::Index sealed) {
    Inquiry::Testimonies all;
    const Bytes bytes =
        encode_testimony(testimony_of(cluster.disk(1), cluster.ledger(), sealed).value());
    auto testimony = decode_testimony(spoilt(bytes, edits));
    if (!testimony || std::ranges::count(witnesses, 1) == 0) return all;
    testimony->entries.push_back({testimony->last().term});  // So that its log is the one replayed.
    all[1] = std::move(*testimony);
    return all;
  };
  cluster.disk(0) = outage.drafters_disk;
  std::ignore = draft_at(cluster, 0, {ask});
  return 0;
}
