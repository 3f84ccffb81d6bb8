#include "validator/commit/bad_proofs.h"

#include <spdlog/spdlog.h>

#include "store/names.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kBadProofVersion = 1;
constexpr Duration kUnheardAfterFalseWord = 10s;
constexpr Duration kBadProofTellGap = 1s;

struct SealChecked {
  ledger::SealHeader header;
  std::optional<size_t> bad_row;
  bool is_unreadable = false;
};

SealChecked check_proof_in(const Context& context, const store::Archive& archive,
                           const BadProofFound& found) {
  const auto seal = archive.read(found.seal).and_then(ledger::read_seal);
  const auto records = seal.and_then(ledger::records_of);
  if (!records) return {.is_unreadable = found.seal >= archive.first()};
  size_t row = 0;
  for (const ledger::Record& record : *records) {
    for (const ledger::Transaction* transaction : ledger::transactions_of(record)) {
      if (ledger::id_of(transaction->statement) == found.transaction &&
          !context.verifier.verify(context.rules.ledger(), *transaction)) {
        return {seal->header, row};
      }
      ++row;
    }
    row += std::holds_alternative<ledger::Act>(record);
  }
  return {};
}

}  // namespace

BadProofs::BadProofs(Context& context, std::shared_ptr<const store::Archive> archive,
                     const Head& head, const std::optional<BadProofFound>& saved,
                     Callback<ledger::SealNumber> on_hold)
    : context_(context),
      archive_(std::move(archive)),
      head_(head),
      on_hold_(std::move(on_hold)),
      attesters_(std::make_shared<store::AttesterLog>(context.disk)) {
  if (saved) receive(context.self(), *saved);
}

std::optional<BadProofFound> BadProofs::load(store::FileSystem& disk) {
  const auto saved =
      store::load_checked<BadProofFound>(disk, store::kBadProofName, kBadProofVersion);
  return saved ? std::optional(*saved) : std::nullopt;
}

ledger::SealNumber BadProofs::held_from() const {
  ledger::SealNumber first = proven_ ? proven_->seal : kNoSeal;
  for (const auto& [from, found] : unchecked_) first = std::min(first, found.seal);
  return first;
}

std::optional<BadProofFound> BadProofs::finding() const {
  const auto own = unchecked_.find(context_.self());
  return proven_ || own == unchecked_.end() ? proven_ : own->second;
}

void BadProofs::progressed(Progress& progress) {
  for (auto& [header, batches] : std::exchange(progress.attested, {})) {
    context_.threads.seals.run([log = attesters_, header, batches = std::move(batches)] {
      if (const Result<> kept = log->add(header, batches); !kept) {
        spdlog::warn("cannot keep who attested seal {}: {}", header.number, kept.error().message);
      }
    });
  }
  check_next();
}

void BadProofs::found(const BadProofFound& found) {
  if (proven_ || unchecked_.contains(context_.self())) return;
  context_.broadcast(found);
  receive(context_.self(), found);
}

// What a recovery has kept, the banks have decided on.
void BadProofs::receive(ValidatorId from, const BadProofFound& found) {
  const ledger::SignedUpdate* link = context_.validators()->last_recovery();
  if (link != nullptr && found.seal <= link->recovery.value().terms.kept.number) return;
  if (proven_ || context_.now() < unheard_until_[from]) return;
  unchecked_.try_emplace(from, found);
  on_hold_(held_from());
  check_next();
}

void BadProofs::check_next() {
  const auto next = std::ranges::find_if(
      unchecked_, [this](const auto& one) { return one.second.seal <= head_.seal.number; });
  if (next == unchecked_.end() || proven_ || std::exchange(is_checking_, true)) return;
  offload(
      context_.threads.verifiers, context_.threads.loop,
      [&context = context_, archive = archive_, found = next->second] {
        return check_proof_in(context, *archive, found);
      },
      lifetime_.guard([this, from = next->first](const SealChecked& seal) {
        // A read error must not lift this validator's own halt.
        if (seal.is_unreadable && from == context_.self()) {
          return context_.threads.loop.after(kBadProofTellGap, lifetime_.guard([this] {
            is_checking_ = false;
            check_next();
          }));
        }
        checked(from, seal.header, seal.bad_row);
      }));
}

void BadProofs::checked(ValidatorId from, const ledger::SealHeader& seal,
                        std::optional<size_t> bad_row) {
  is_checking_ = false;
  const BadProofFound found = unchecked_.extract(from).mapped();
  if (bad_row) {
    proven_ = found;
    offload(
        context_.threads.seals, context_.threads.loop,
        [&disk = context_.disk, found, seal, row = *bad_row] {
          // Without this file, the peers tell it again after a restart.
          std::ignore = store::save_checked(disk, store::kBadProofName, kBadProofVersion, found);
          return store::attesters_of(disk, seal, row);
        },
        lifetime_.guard(std::bind_front(&BadProofs::report, this)));
  } else if (from != context_.self()) {
    unheard_until_[from] = context_.now() + kUnheardAfterFalseWord;
    context_.refuse(from, {"no_bad_proof", "the seal that it named has no such bad proof"});
  }
  on_hold_(held_from());
  check_next();
}

void BadProofs::report(const std::vector<ValidatorId>& attesters) {
  std::vector<std::string_view> names;
  names.reserve(attesters.size());
  for (const ValidatorId id : attesters)
    names.push_back(context_.validators()->ever()[id].info.name);
  problem_ = fmt::format(
      "seal {} holds a bad proof{}{}, so it signs nothing more; the runbook's \"A bad proof\" has "
      "the steps",
      proven_.value().seal, names.empty() ? "" : " that was attested by ",
      fmt::join(names, " and "));
  spdlog::error("halted: {}", *problem_);
}

void BadProofs::tick() {
  if (!proven_ || context_.now() < tell_at_) return;
  tell_at_ = context_.now() + kBadProofTellGap;
  context_.broadcast(*proven_);
}

}  // namespace pledger::validator
