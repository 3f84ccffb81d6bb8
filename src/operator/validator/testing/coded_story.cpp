#include "validator/testing/coded_story.h"

#include "protocol/routes.h"
#include "store/names.h"

namespace pledger::validator::testing {

using namespace std::chrono_literals;

Policy coding_policy() {
  Policy policy = tiny_policy();
  policy.history.sizes = {.whole_bytes = 40 << 10, .segment_bytes = 20 << 10, .block_bytes = 256};
  policy.history.spent_portion_bytes = 1000;
  return policy;
}

void spoil_past_checksums(std::span<uint8_t> blocks, size_t offset) {
  constexpr uint64_t kPolynomial = 0x1'05EC'76F1;
  for (size_t term = 0; term <= 32 && offset + term < blocks.size(); ++term)
    blocks[offset + term] ^= kPolynomial >> term & 1;
}

bool CodedStory::grow_old() {
  return fill_seals(leader(), ledger::kWindowSeals + 20) && settle_coding() &&
         status(leader()).history.whole_from > 10;
}

bool CodedStory::settle_coding() {
  for (int tries = 0; tries < 60 && settle(60s); ++tries) {
    bool is_coding = false;
    for (ValidatorId id = 0; id < cluster.size(); ++id) {
      is_coding |= cluster.is_up(id) && status(id).history.coding;
    }
    if (!is_coding) return true;
  }
  return false;
}

void CodedStory::wipe(ValidatorId id) {
  if (cluster.is_up(id)) cluster.kill(id);
  cluster.disk(id) = {};
  cluster.start(id);
}

std::vector<ledger::SealFiles> CodedStory::read_feed(ValidatorId id, ledger::SealNumber last) {
  std::vector<ledger::SealFiles> seals(last);
  for (const ledger::Part part : ledger::kParts) {
    const net::HttpResponse reply =
        get(id, protocol::feed_path({1, static_cast<uint32_t>(last), part}));
    if (reply.status != 200) return {};
    const std::vector<ByteView> files = protocol::split_feed_files(reply.body).value();
    seals.resize(std::min(seals.size(), files.size()));
    for (size_t at = 0; at < seals.size(); ++at) seals[at][index_of(part)] = to_bytes(files[at]);
  }
  return seals;
}

std::map<std::string, Bytes> CodedStory::shards(ValidatorId id) {
  std::map<std::string, Bytes> files;
  const std::vector<std::string> names = cluster.disk(id).list(store::kShardPrefix).value();
  for (const std::string& name : names)
    files[name] = store::read_whole(cluster.disk(id), name).value();
  return files;
}

}  // namespace pledger::validator::testing
