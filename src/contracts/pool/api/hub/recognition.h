// Tells the movements of a bank's file that the wallet has seen from those that it has not. Banks
// give one wire different references in different files, and one reference to different wires.
#pragma once

#include "contracts/pool/api/hub/paybacks.h"

namespace pledger::hub {

// For one file's movements, in their order.
class Recognition {
 public:
  struct Finding {
    BankEntry entry;  // Only its id is set, unless it is known.
    bool is_known = false;
    std::optional<Error> doubt{};  // It may be a wire that the wallet has under another id.
  };

  Recognition(Hub& hub, std::span<const iso20022::Movement> movements);

  // Nothing if it is the sum of movements that the wallet has one by one.
  Result<std::optional<Finding>> recognise(const iso20022::Movement& movement);
  // For an entry that is not saved yet. It must last while movements are recognised.
  void note_unsaved(const BankEntry& entry) { unsaved_.emplace(entry.id, &entry); }
  // Whether the file also has the debit that reverses it.
  bool is_taken_back(const iso20022::Movement& credit) const;

 private:
  struct Identity {
    std::vector<std::string> ids;  // The first is its own, unless it is known by another.
    std::string particulars;       // A hash of all that tells it from a wire with the same ids.
    std::optional<Error> doubt{};
  };

  Identity identify(const iso20022::Movement& movement);
  Result<std::optional<BankEntry>> find(const std::string& id) const;
  Result<std::optional<BankEntry>> find(const std::string& id, const iso20022::Movement& movement);
  Result<std::optional<BankEntry>> find_same(Identity& identity,
                                             const iso20022::Movement& movement);
  Result<bool> is_itemised(const Identity& identity, const iso20022::Movement& movement) const;
  Result<std::optional<Error>> itemise(const iso20022::Movement& part);

  Hub& hub_;
  std::map<std::string, const BankEntry*> unsaved_;
  std::map<std::string, uint32_t> occurrences_;
  std::set<std::pair<std::string, std::string>> listed_;  // Statements, and their booked entries.
  std::set<std::string> reversed_;
  std::pair<std::string, std::optional<Error>> last_sum_;  // What `itemise` gave for it.
};

// The id of the entry that it is one transaction of, or nothing.
std::string id_of_its_sum(const iso20022::Movement& part);

}  // namespace pledger::hub
