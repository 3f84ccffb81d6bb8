#include "audit/finality.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "store/names.h"

namespace pledger::audit {
namespace {

Result<> fail_if_proved(const ledger::ValidatorSet& validators, const ledger::Rivals& rivals,
                        std::string_view where) {
  const auto both = check_rivals(validators, rivals);
  if (!both) return {};
  std::vector<std::string> names;
  for (const ledger::ValidatorId id : *both) {
    const ledger::ValidatorInfo& info = validators.ever().at(id).info;
    names.push_back(fmt::format("validator {} ({}, run by {})", id, info.name, info.operator_name));
  }
  const std::string found = fmt::format(
      "two certificates in {} give different seals {}, and both hold. ", where, rivals.number);
  if (names.empty()) {
    return fail("forked", found + "Nobody signed both, since the voters had changed on one side");
  }
  return fail("forked",
              fmt::format("{}These signed both, so each lied or had a disk that forgot: {}", found,
                          fmt::join(names, ", ")));
}

}  // namespace

Result<Finality> Finality::open(std::span<const Copy> copies) {
  Finality finality;
  for (const auto& [name, disk] : copies) {
    auto certificates = store::CertificateStore::open(*disk);
    PLEDGER_TRY(certificates);
    Folder& folder = finality.folders_.emplace_back(Folder{name, std::move(*certificates)});
    folder.newest = folder.certificates->newest();
    auto rivals = read_whole(*disk, store::kRivalsName).and_then(ledger::decode_rivals);
    if (rivals) {
      folder.rivals = std::move(*rivals);
    } else if (rivals.error().code != store::kNotFound) {
      return fail(rivals.error().code,
                  fmt::format("{}: {}: {}", name, store::kRivalsName, rivals.error().message));
    }
  }
  return finality;
}

Result<> Finality::check(const ledger::SealHeader& header, const ledger::ValidatorSet& validators) {
  // Both the voters before a change and those after it certify the seal that makes it.
  const ledger::Electorate before = std::exchange(electorate_, electorate_of(validators));
  for (Folder& folder : folders_) {
    if (!folder.newest) continue;
    const ledger::SealVote& vote = folder.newest->seal;
    const auto refusal = [&] {
      return fail(
          ledger::kBadCertificate,
          fmt::format("{}: its certificate of seal {} is not that seal's voters' word for it",
                      folder.name, vote.number));
    };
    if (vote.number == header.number) {
      if (vote.hash != hash_of(header) || vote.electorate < before) return refusal();
      folder.is_due = true;
    }
    // A history's first certificate may be from voters whom only a later seal names.
    if (!folder.is_due || vote.electorate > electorate_) continue;
    folder.is_due = false;
    if (!check_past_certificate(validators, *folder.newest)) return refusal();
    if (vote.number >= newest_.number) newest_ = vote;
  }
  return {};
}

Result<> Finality::check_no_fork(Sources& sources, const ledger::ValidatorSet& validators,
                                 std::optional<ledger::SealNumber> differing) const {
  std::vector<std::pair<std::string_view, ledger::CertifiedChain>> chains;
  for (size_t copy = 0; copy < folders_.size(); ++copy) {
    const Folder& folder = folders_[copy];
    // A recovery settles the forks of the epochs before it.
    if (folder.rivals &&
        folder.rivals->other.certificate.seal.electorate.epoch >= validators.epoch()) {
      PLEDGER_TRY(fail_if_proved(validators, *folder.rivals, folder.name));
    }
    auto chain = differing ? chain_of(sources, copy, *differing) : std::nullopt;
    if (!chain) continue;
    for (const auto& [name, other] : chains) {
      PLEDGER_TRY(fail_if_proved(validators, {*differing, other, *chain},
                                 fmt::format("{} and {}", name, folder.name)));
    }
    chains.emplace_back(folder.name, std::move(*chain));
  }
  return {};
}

std::optional<ledger::CertifiedChain> Finality::chain_of(Sources& sources, size_t copy,
                                                         ledger::SealNumber from) const {
  auto certificate = folders_[copy].certificates->by_voters_of(from);
  if (!certificate) return std::nullopt;
  ledger::CertifiedChain chain{std::move(*certificate)};
  for (ledger::SealNumber number = from + 1; number <= chain.certificate.seal.number; ++number) {
    const auto header = sources.header_in(copy, number);
    if (!header) return std::nullopt;
    chain.headers.push_back(*header);
  }
  return chain;
}

}  // namespace pledger::audit
