#include "validator/commit/bad_proofs.h"

#include <spdlog/spdlog.h>

#include "store/names.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kBadProofVersion = 1;
constexpr Duration kUnheardAfterFalseWord = 10s;
constexpr Duration kBadProofTellGap = 1s;

}  // namespace

// No validator attested the genesis, or the filler of a test ledger.
Result<std::optional<BadRow>> find_bad_proof(const Context& context, const store::Archive& archive,
                                             ledger::SealNumber number,
                                             const std::optional<ledger::RecordId>& only) {
  const auto header = archive.header(number);
  if (header && header->closed_at.index == 0) return std::nullopt;
  const auto seal = archive.read(number).and_then(ledger::read_seal);
  const auto records = seal.and_then(ledger::records_of);
  PLEDGER_TRY(records);
  size_t row = 0;
  for (const ledger::Record& record : *records) {
    for (const ledger::Transaction* transaction : ledger::transactions_of(record)) {
      const ledger::RecordId id = ledger::id_of(transaction->statement);
      if (only.value_or(id) == id && !context.verifier.verify(context.rules.ledger(), *transaction))
        return BadRow{seal->header, row, id};
      ++row;
    }
    row += std::holds_alternative<ledger::Act>(record);
  }
  return std::nullopt;
}

ledger::SealNumber kept_by_recovery(const ledger::ValidatorSet& set) {
  const ledger::SignedUpdate* link = set.last_recovery();
  return link == nullptr ? 0 : link->recovery.value().terms.kept.number;
}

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

void BadProofs::receive(ValidatorId from, const BadProofFound& found) {
  if (found.seal <= kept_by_recovery(*context_.validators())) return;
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
        return find_bad_proof(context, *archive, found.seal, found.transaction);
      },
      lifetime_.guard([this, from = next->first,
                       seal = next->second.seal](const Result<std::optional<BadRow>>& bad) {
        // A read error must not lift this validator's own halt.
        if (!bad && seal >= archive_->first() && from == context_.self()) {
          return context_.threads.loop.after(kBadProofTellGap, lifetime_.guard([this] {
            is_checking_ = false;
            check_next();
          }));
        }
        checked(from, bad.value_or(std::nullopt));
      }));
}

void BadProofs::checked(ValidatorId from, const std::optional<BadRow>& bad) {
  is_checking_ = false;
  const BadProofFound found = unchecked_.extract(from).mapped();
  if (bad) {
    proven_ = found;
    offload(
        context_.threads.seals, context_.threads.loop,
        [&disk = context_.disk, found, seal = bad->seal, row = bad->row] {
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
  for (const ValidatorId id : attesters) names.push_back(context_.rules.name_of(id));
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
