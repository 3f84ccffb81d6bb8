// Who made each row of the ledger, and with which of its keys.
#pragma once

#include "notes/scanner.h"
#include "sim/founding.h"

namespace pledger::sim {

struct Sender {
  notes::MemberId member = 0;
  size_t key_number = 0;
  notes::ViewingKey key;
};

class Senders {
 public:
  explicit Senders(const Founding& founding) {
    for (notes::MemberId member = 0; member < kMembers; ++member) {
      for (size_t number = 0; number < founding.seeds[member].size(); ++number) {
        const auto key = notes::viewing_key(notes::spending_key(founding.seeds[member][number]));
        known_.emplace_back(Sender{member, number, key}, notes::Scanner(key, member));
      }
    }
  }

  // Null for a straggler's copy, which has no tags.
  const Sender* of(const ledger::ScanRow& row) const {
    for (const auto& [sender, scanner] : known_) {
      if (!scanner.search().channels_of(row).empty()) return &sender;
    }
    PLEDGER_CHECK(row.delivery.own_tag == ledger::Tag{});
    return nullptr;
  }

 private:
  std::vector<std::pair<Sender, notes::Scanner>> known_;
};

}  // namespace pledger::sim
