// The only way in for new capacity: opening transactions, inside an act.
//
// The act sets `intake`, runs the openings, checks their sum and clears `intake` again. Each
// opening requires `intake`, so it holds nowhere else. Each adds a Pedersen commitment to the limit
// that it makes. The blindings cancel, so the ledger checks the sum and learns no single share.
// Each names its maker, so that whoever gathers them cannot put its own in another's place.
#pragma once

#include "contracts/pool/rules/builder.h"
#include "ledger/act.h"
#include "notes/frame.h"

namespace pledger::pool {

inline constexpr const char* kIntakeField = "intake";     // Value: encoded Intake.
inline constexpr const char* kTakenUpField = "taken_up";  // The sum of the commitments.
inline constexpr const char* kMakerField = "maker";  // Value: the encoded id of the last to open.

struct Intake {
  Digest<struct IntakeNonceTag> nonce;
  Amount amount;  // What the openings add up to.
  // Lets any member open, with debt too. Otherwise only banks open, and only room.
  bool test = false;
  bool operator==(const Intake&) const = default;
};

struct Opening {
  Intake intake;
  std::vector<Output> outputs;
  crypto::Scalar blinding;
  std::vector<OpeningLine> lines{};  // For the maker's own wallet, and only in a test.
};

inline constexpr size_t kMaxLinesPerOpening = 64;

struct OpeningWitness final : proof::Witness {
  State::Ptr state;
  notes::SpendingKey key;
  notes::Membership sender;
  ledger::Salt salt;
  Opening opening;

  ledger::ContractId contract() const override { return pool::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;
};

// It names no anchor, since an act checks none.
Result<Unproved> build(const State::Ptr& state, const notes::SpendingKey& key,
                       const Opening& opening, const ledger::Anchor& anchor = {});

// A bank's one opening, with its share as room. Its blinding comes from its secret with each other
// taker, so that all add up to zero. The intake's nonce must depend on the list of takers.
Result<Unproved> build_share(const State::Ptr& state, const notes::SpendingKey& key,
                             const Intake& intake, std::span<const MemberId> takers, Amount share);

// The member that an opening names. None for a transaction that is no opening of this intake.
std::optional<MemberId> maker_of(const ledger::Transaction& opening, const Intake& intake);

// Fails with `bad_opening`, naming the bank, unless there is exactly one opening by each taker.
Result<> check_makers(const notes::Registry& registry, const Intake& intake,
                      std::span<const MemberId> takers,
                      std::span<const ledger::Transaction> openings);

// The steps of an act that takes the openings in. Fails on anything that is not an opening of this
// intake: an act checks no anchor, so a transaction with inputs could spend notes that never were.
Result<std::vector<ledger::Step>> intake_steps(const Intake& intake,
                                               std::vector<ledger::Transaction> openings);

}  // namespace pledger::pool
