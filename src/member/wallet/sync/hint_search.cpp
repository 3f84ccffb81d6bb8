#include "wallet/sync/hint_search.h"

#include "ledger/period_end.h"
#include "ledger/recovery.h"
#include "notes/watermark.h"

namespace pledger::wallet {

HintSearch::HintSearch(const notes::ViewingKey& key, notes::MemberId self,
                       ledger::ActCheck check_acts)
    : self_(self),
      check_acts_(std::move(check_acts)),
      scanner_(std::make_shared<notes::Scanner>(key, self)) {}

void HintSearch::meet(const notes::Registry& registry) {
  if (keys_met_ >= registry.key_count()) return;
  keys_met_ = registry.key_count();
  auto scanner = std::make_shared<notes::Scanner>(*scanner_);
  scanner->meet(registry);
  scanner_ = std::move(scanner);
}

Result<HintSearch::Searched> HintSearch::read(ByteView file, const SharedSeal& before) {
  auto summary = ledger::read_summary(file);
  if (!summary || !follows(*summary, before->header, before->tree.frontier())) {
    return fail("bad_seal", "its summary does not follow the seal before it");
  }
  Searched searched{{summary->header, summary->cover}};
  SharedSeal state = before;
  Leap::Stop last{before->header.number, before->header.unix_time_ms, before->header.end,
                  before->header.outlines};
  auto period_end = ledger::next_period_end(state->fields, last.unix_time_ms);
  ledger::Position first = ledger::start_of_next_seal(state->fields, last.end);
  for (ledger::Outline& outline : summary->outlines) {
    last = {last.number + 1, outline.unix_time_ms, first + outline.hints.size(),
            hash_after(last.outlines, outline)};
    const ledger::Format format = ledger::format_of(state->fields);  // Before this seal's changes.
    Leap::Stop stop = last;
    stop.changes = std::move(outline.changes);
    stop.acts = std::move(outline.acts);
    const bool has_news = !stop.changes.empty() || !stop.acts.empty() ||
                          (period_end && *period_end <= stop.unix_time_ms);
    if (has_news) {
      PLEDGER_TRY(state_at(stop, state).map([&](const SharedSeal& next) { state = next; }));
      period_end = ledger::next_period_end(state->fields, stop.unix_time_ms);
    }
    meet(state->registry());
    const size_t earlier_hits = searched.hits.size();
    find(stop.number, format, first, outline.hints, searched);
    first = has_news ? ledger::start_of_next_seal(state->fields, stop.end) : stop.end;
    if (has_news || searched.hits.size() > earlier_hits || stop.number == summary->header.number) {
      searched.leap.stops.push_back(std::move(stop));
    }
  }
  if (last.end != summary->header.end || last.unix_time_ms != summary->header.unix_time_ms) {
    return fail("bad_seal", "its outlines do not end where its header does");
  }
  return searched.leap.view(before).map([&](SharedSeal view) {
    searched.view = std::move(view);
    return std::move(searched);
  });
}

Result<SharedSeal> HintSearch::state_at(const Leap::Stop& stop, const SharedSeal& before) const {
  auto view = stop.view(before);
  PLEDGER_TRY(view);
  PLEDGER_TRY(check_acts_(before->ledger, before->fields, (*view)->fields, stop.acts));
  return view;
}

void HintSearch::find(ledger::SealNumber seal, ledger::Format format, ledger::Position first,
                      std::span<const ledger::Tag> hints, Searched& searched) const {
  if (hints.empty()) return;
  const notes::RowSearch& search = scanner_->search();
  std::vector<Hit>& hits = searched.hits;
  for (const auto& [row, ends] : search.find(notes::HintIndex(seal, hints))) {
    if (hits.empty() || hits.back().position != first + row) {
      hits.push_back({first + row, ends.sender});
      searched.cues[first + row] = {ends.sender,
                                    search.watermark_of(ends, seal, ledger::Hint(hints[row])),
                                    notes::enforces_watermarks(format)};
    } else {
      searched.cues.erase(first + row);
    }
    hits.back().is_own |= ends.sender == self_;
  }
}

std::vector<notes::MemberId> HintSearch::senders_of(const ledger::ScanRow& row) const {
  std::vector<notes::MemberId> senders;
  for (const notes::ChannelEnds& ends : scanner_->search().channels_of(row)) {
    senders.push_back(ends.sender);
  }
  std::ranges::sort(senders);
  return senders;
}

}  // namespace pledger::wallet
