// A story whose cluster codes its history after a few seals.
#pragma once

#include <map>

#include "validator/testing/story.h"

namespace pledger::validator::testing {

Policy coding_policy();

// Alters a shard's blocks by a multiple of CRC-32C's polynomial, which stays one when it is
// decoded.
void spoil_past_checksums(std::span<uint8_t> blocks, size_t offset);

class CodedStory : public Story {
 public:
  explicit CodedStory(size_t validators = 7, const Policy& policy = coding_policy())
      : Story(validators, 2, policy) {}

  // Commits until every validator that is up has dropped its oldest seals.
  [[nodiscard]] bool grow_old();
  // Runs until all that are up are ready, and none has more to code, rebuild or drop.
  [[nodiscard]] bool settle_coding();

  void wipe(ValidatorId id);  // And start it again.
  // What one validator's feed gives of the seals up to `last`, as far as it goes.
  std::vector<ledger::SealFiles> read_feed(ValidatorId id, ledger::SealNumber last);
  // Each shard's file by its name.
  std::map<std::string, Bytes> shards(ValidatorId id);
};

}  // namespace pledger::validator::testing
