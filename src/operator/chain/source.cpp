#include "chain/source.h"

#include <fmt/format.h>

namespace pledger::chain {
namespace {

Result<store::Segment> true_segment(const Sources& sources, store::SegmentIndex index,
                                    const ledger::SegmentHash& hash) {
  Error error{"unavailable", fmt::format("nobody gives the description of segment {}", index)};
  for (const auto& source : sources) {
    auto segment = source->segment(index, hash);
    if (segment && hash_of(*segment) == hash) return segment;
    if (!segment && segment.error().code == kNotOffered) error.code = kNotOffered;
  }
  return fail(error);
}

}  // namespace

// A reply may be cut short, so the part with the largest files is asked for first.
Result<std::vector<ledger::SealFiles>> seals_from(Source& source, ledger::SealNumber first,
                                                  size_t count) {
  std::vector<ledger::SealFiles> seals(count);
  for (const ledger::Part part :
       {ledger::Part::detail, ledger::Part::evidence, ledger::Part::scan}) {
    if (seals.empty()) break;
    auto files = source.files(part, first, seals.size());
    PLEDGER_TRY(files);
    seals.resize(std::min(seals.size(), files->size()));
    for (size_t at = 0; at < seals.size(); ++at)
      seals[at][index_of(part)] = std::move((*files)[at]);
  }
  return seals;
}

Result<std::optional<ledger::Certificate>> newest_certificate_of(Source& source) {
  const auto newest = source.newest();
  PLEDGER_TRY(newest);
  if (*newest == 0) return std::nullopt;
  auto found = source.headers(*newest, 1);
  PLEDGER_TRY(found);
  if (found->certificate) return std::move(found->certificate);
  return fail("unavailable", source.name() + " gives no certificate of its newest seal");
}

Result<std::vector<store::Segment>> segments_from(
    const Sources& sources, const ledger::CodedHistory& coded,
    const std::function<bool(store::SegmentIndex, const ledger::SegmentHash&)>& is_enough) {
  std::vector<store::Segment> segments;
  ledger::SegmentHash hash = coded.last;
  for (uint64_t left = coded.segments; left > 0; --left) {
    if (is_enough && is_enough(left - 1, hash)) break;
    auto segment = true_segment(sources, left - 1, hash);
    PLEDGER_TRY(segment);
    hash = segments.emplace_back(std::move(*segment)).plan.previous;
  }
  std::ranges::reverse(segments);
  return segments;
}

}  // namespace pledger::chain
