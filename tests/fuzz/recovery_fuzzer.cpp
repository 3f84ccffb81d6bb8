// A recovery's messages, spoilt: the request for a testimony, the testimony as the drafter gets it,
// and the act as a bank gets it.
#include "base/check.h"
#include "rivals_set.h"
#include "spoilt.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace {

using namespace pledger;
using namespace pledger::validator;
using namespace pledger::validator::testing;
using fuzz::spoilt;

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

void summon(ByteView edits) {
  static const ledger::SharedSet kSet = fuzz::set_of_one();
  const Bytes request = testimony_request(*kSet, fuzz::only_signer(), 1, 7).body;
  PLEDGER_CHECK(read_testimony_request(*kSet, 1, request).has_value());
  PLEDGER_CHECK(!read_testimony_request(*kSet, 2, spoilt(request, edits)));
  PLEDGER_CHECK(!read_testimony_request(*kSet, 1, edits));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static Outage outage;
  Cluster& cluster = outage.story.cluster;
  const ByteView edits(data, size);
  summon(edits);

  const auto act = decode_recovery_act(spoilt(encode_recovery_act(outage.act), edits));
  if (act &&
      check_enacted(cluster.genesis().charter, *act, proof::MockVerifier(proof::CpuCost{}))) {
    PLEDGER_CHECK(act->terms() == outage.act.terms() && act->tail == outage.act.tail);
    PLEDGER_CHECK(act->signatures.empty() || encode(act->findings) == encode(outage.act.findings));
  }

  const auto ask = [&](const auto&, const ledger::ValidatorIds& witnesses, order::Index sealed) {
    Testimonies all;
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
