// An act is the governors' signed change to the ledger. The genesis is act 0.
#pragma once

#include "crypto/signature.h"
#include "ledger/transaction.h"

namespace pledger::ledger {

// The ledger's own fields belong to this id, which no transaction can name.
inline constexpr ContractId kSystem{};
inline constexpr const char* kGovernorsField = "governors";  // Items: crypto::SignerKey.
inline constexpr const char* kContractsField = "contracts";  // Items: deployed ContractIds.
inline constexpr const char* kActsField = "acts";  // Item: encoded sequence. Value: RecordId.

inline constexpr size_t kMaxActBytes = 512 << 10;  // The genesis may be larger.

// Queries that the governors run on a contract's fields.
struct Script {
  ContractId contract;
  Transcript transcript;
  bool operator==(const Script&) const = default;
};

using Step = std::variant<Script, Transaction>;

// What governors sign. The steps run in order, all or nothing. Each transaction takes a position,
// and then the act takes one. The signatures vouch for its transactions' anchors, which are not
// checked, so collecting them may take days.
struct Motion {
  uint64_t sequence = 0;
  std::string title;
  std::vector<Step> steps;
  bool operator==(const Motion&) const = default;
};

struct Endorsement {
  crypto::SignerKey governor;
  crypto::Signature signature;
  bool operator==(const Endorsement&) const = default;
};

struct Act {
  Motion motion;
  std::vector<Endorsement> endorsements;
  bool operator==(const Act&) const = default;
};

RecordId id_of(const LedgerId& ledger, const Motion& motion);
Endorsement endorse(const LedgerId& ledger, const Motion& motion, const crypto::Signer& governor);

}  // namespace pledger::ledger
