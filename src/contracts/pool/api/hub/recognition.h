// Tells the movements of a bank's file that the wallet has seen from those that it has not. Banks
// give one wire different references in different files, and one reference to different wires.
//
// A movement is a known entry only if they share an id and an amount, and nothing else in them
// differs. One that only shares those gets an id of its own, and a doubt. The ledger has the ids in
// the references of paybacks, so the id that a movement gets must never change.
#pragma once

#include "contracts/pool/api/hub/traces.h"

namespace pledger::hub {

// For one file's movements, in their order.
class Recognition {
 public:
  struct Finding {
    BankEntry entry;  // Only its id is set, unless it is known.
    bool is_known = false;
    std::optional<Error> doubt{};  // It may be a wire that the wallet has under another id.
    Traces::ListId list = 0;
  };

  Recognition(Hub& hub, Traces& traces) : hub_(hub), traces_(traces) {}

  // For each of them, before any is recognised.
  void note_listed(const iso20022::ListedMovement& movement);
  // Nothing if it is the sum of movements that the wallet has one by one.
  Result<std::optional<Finding>> recognise(const iso20022::ListedMovement& movement);
  // For an entry that is not saved yet. It must last while movements are recognised.
  void note_unsaved(const BankEntry& entry) { unsaved_.emplace(entry.id, &entry); }
  // Whether it may repeat another entry, or a debit may take it back. It knows only the movements
  // that have been recognised.
  Result<Verdict> doubt_about(const Traces::Credit& credit);

 private:
  struct Identity {
    std::vector<std::string> ids;  // The first is its own, unless it is known by another.
    std::string particulars;       // A hash of all that tells it from a wire with the same ids.
    std::optional<Error> doubt{};
  };

  Identity identify(const iso20022::ListedMovement& movement);
  Result<std::optional<BankEntry>> find(const std::string& id) const;
  Result<std::optional<BankEntry>> find(const std::string& id,
                                        const iso20022::ListedMovement& movement);
  Result<std::optional<BankEntry>> find_same(Identity& identity,
                                             const iso20022::ListedMovement& movement);
  Result<bool> is_the_same(const BankEntry& known, const Identity& identity,
                           const iso20022::ListedMovement& movement) const;
  Result<> note_sighting(const Finding& finding, const Identity& identity,
                         const iso20022::ListedMovement& movement);
  Result<std::optional<BankEntry>> find_by_any_id(const std::string& id) const;
  Result<bool> is_itemised(const Identity& identity,
                           const iso20022::ListedMovement& movement) const;
  Result<std::optional<Error>> itemise(const iso20022::Movement& part);

  Hub& hub_;
  Traces& traces_;
  std::map<std::string, const BankEntry*> unsaved_;
  std::map<std::string, uint32_t> occurrences_;
  std::set<std::pair<std::string, std::string>> listed_;  // Statements, and their booked entries.
  std::map<std::tuple<bool, std::string, std::string>, Traces::ListId> lists_;
  std::pair<std::string, std::optional<Error>> last_sum_;  // What `itemise` gave for it.
};

// The id of the entry that it is one transaction of, or nothing.
std::string id_of_its_sum(const iso20022::Movement& part);

}  // namespace pledger::hub
