#include "chain/reader.h"

#include <fmt/format.h>

#include "ledger/seal_file.h"
#include "protocol/routes.h"

namespace pledger::chain {
namespace {

// A liar can give headers without end. So every source gets a try before any gets a longer one.
constexpr size_t kHeadersInFirstSearch = 4096;
constexpr size_t kHeadersInLongestSearch = size_t{1} << 28;

tl::unexpected<Error> false_answer(const Source& source, std::string_view what) {
  return fail("false_answer", fmt::format("{} gives {}", source.name(), what));
}

// From the preferred source. In the middle of a search others may fill a hole of that one's.
Result<Headers> headers_from(const Sources& sources, size_t preferred, ledger::SealNumber first,
                             bool is_first_step) {
  auto found = sources[preferred]->headers(first, protocol::kMaxFeedSeals);
  const auto has_some = [](const Result<Headers>& one) { return one && !one->headers.empty(); };
  for (size_t at = 0; at < sources.size() && !is_first_step && !has_some(found); ++at) {
    if (at == preferred) continue;
    if (auto other = sources[at]->headers(first, protocol::kMaxFeedSeals); has_some(other))
      return other;
  }
  return found;
}

}  // namespace

Result<ledger::SealHeader> checked_header_of(const ledger::SealFiles& files) {
  auto header = ledger::read_header(files[index_of(ledger::Part::scan)]);
  PLEDGER_TRY(header);
  for (const ledger::Part part : ledger::kParts) {
    if (!ledger::checked_content(*header, part, files[index_of(part)]))
      return fail("damaged", fmt::format("a file of seal {} is not its own", header->number));
  }
  return header;
}

Result<Reader::Search> Reader::search(const ledger::ValidatorSet& set, const Sources& sources,
                                      size_t preferred, size_t most_headers) {
  const Source& source = *sources[preferred];
  std::deque<ledger::SealHash> hashes;
  ledger::SealHash before_first;
  while (hashes.size() < most_headers) {
    const auto found = headers_from(sources, preferred, next_ + hashes.size(), hashes.empty());
    PLEDGER_TRY(found);
    if (found->headers.empty()) return Search::nothing_yet;
    for (const ledger::SealHeader& header : found->headers) {
      if (hashes.empty()) before_first = header.previous;
      if (header.number != next_ + hashes.size() ||
          (!hashes.empty() && header.previous != hashes.back())) {
        return false_answer(source, "headers that are no chain");
      }
      hashes.push_back(hash_of(header));
    }
    if (!found->certificate) continue;
    const ledger::SealVote& vote = found->certificate->seal;
    if (vote.number < next_ || vote.number - next_ >= hashes.size() ||
        hashes[vote.number - next_] != vote.hash) {
      return false_answer(source, "a certificate of another seal");
    }
    if (const Result<> holds = check_past_certificate(set, *found->certificate); !holds)
      return fail(holds.error().code, source.name() + ": " + holds.error().message);
    if (previous_.value_or(before_first) != before_first) {
      return fail(kOtherHistory, fmt::format("{} has a certified history with another seal {}",
                                             source.name(), next_ - 1));
    }
    hashes.resize(vote.number + 1 - next_);
    hashes_ = std::move(hashes);
    certificate_ = *found->certificate;
    return Search::found;
  }
  return Search::too_far;
}

Result<> Reader::learn_hashes(const ledger::ValidatorSet& set, const Sources& sources) {
  // A recovery may have left out the seal that it had been reading towards.
  if (!hashes_.empty() && check_signers(set, certificate_)) return {};
  hashes_.clear();
  Result<> outcome;
  std::vector<bool> is_open(sources.size(), true);
  for (size_t most = kHeadersInFirstSearch; most <= kHeadersInLongestSearch; most *= 16) {
    for (size_t at = 0; at < sources.size(); ++at) {
      if (!is_open[at]) continue;
      const Result<Search> searched = search(set, sources, at, most);
      if (searched == Search::found) return {};
      is_open[at] = searched == Search::too_far;
      if (!searched && (outcome || searched.error().code == kOtherHistory))
        outcome = fail(searched.error());
    }
  }
  return outcome;
}

Result<std::optional<ledger::SealHash>> Reader::next_hash(const ledger::ValidatorSet& set,
                                                          const Sources& sources) {
  PLEDGER_TRY(learn_hashes(set, sources));
  return hashes_.empty() ? std::nullopt : std::optional(hashes_.front());
}

Result<std::vector<ledger::SealFiles>> Reader::fetch(Source& source, size_t count) const {
  auto seals = seals_from(source, next_, count);
  PLEDGER_TRY(seals);
  if (seals->empty())
    return fail("unavailable", fmt::format("{} lacks seal {}", source.name(), next_));
  for (size_t at = 0; at < seals->size(); ++at) {
    const auto header = checked_header_of((*seals)[at]);
    if (!header || hash_of(*header) != hashes_[at])
      return false_answer(source,
                          fmt::format("a seal {} that is not the certified one", next_ + at));
  }
  return seals;
}

Result<Run> Reader::read(const ledger::ValidatorSet& set, const Sources& sources,
                         ledger::SealNumber last) {
  if (last < next_) return Run{};
  PLEDGER_TRY(learn_hashes(set, sources));
  if (hashes_.empty()) return Run{};
  const size_t count =
      std::min<uint64_t>({hashes_.size() - 1, protocol::kMaxFeedSeals - 1, last - next_}) + 1;
  std::optional<Error> first_failure;
  for (const auto& source : sources) {
    auto seals = fetch(*source, count);
    if (!seals) {
      if (!first_failure) first_failure = seals.error();
      continue;
    }
    next_ += seals->size();
    previous_ = hashes_[seals->size() - 1];
    hashes_.erase(hashes_.begin(), hashes_.begin() + std::ssize(*seals));
    return Run{std::move(*seals), hashes_.empty() ? std::optional(certificate_) : std::nullopt};
  }
  return fail(first_failure.value_or(Error{"unavailable", "there is nobody to ask for seals"}));
}

}  // namespace pledger::chain
