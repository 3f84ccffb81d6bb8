#include "archive/mending.h"

#include <fmt/format.h>

namespace pledger::archive {

Result<> check_is_mounted(Contents& contents, const ledger::Genesis& genesis) {
  const auto is_marked = has_mark(contents.bucket(), contents.validators()->ledger());
  PLEDGER_TRY(is_marked);
  if (*is_marked) return {};
  const auto words = contents.bucket().list("");
  PLEDGER_TRY(words);
  if (words->empty() && contents.end().number() > 0)
    return fail("io", fmt::format("{} is empty; is it still mounted?", contents.name()));
  return put_mark(contents.bucket(), genesis);
}

Result<> mend_seals(Contents& contents, SealRange& lost, const chain::Sources& sources) {
  for (chain::Reader reader(lost.first, std::nullopt); reader.next() <= lost.last;) {
    const auto run = reader.read(*contents.validators(), sources, lost.last);
    PLEDGER_TRY(run);
    if (run->seals.empty())
      return fail("unavailable", fmt::format("nobody has seal {}", reader.next()));
    PLEDGER_TRY(contents.mend(*run));
    lost.first = reader.next();
  }
  return {};
}

Result<> mend_other_objects(const std::shared_ptr<Contents>& contents,
                            const ledger::Genesis& genesis, const ledger::CodedHistory& coded,
                            const chain::Sources& sources) {
  PLEDGER_TRY(put_mark(contents->bucket(), genesis));
  PLEDGER_TRY(contents->put_updates());
  chain::Sources own_first{contents};
  own_first.insert(own_first.end(), sources.begin(), sources.end());
  const auto segments = segments_from(own_first, coded);
  PLEDGER_TRY(segments);
  for (const store::Segment& segment : *segments) {
    if (contents->segment(segment.plan.index, hash_of(segment))) continue;
    PLEDGER_TRY(put_once(contents->bucket(), segment_name(segment.plan.index, hash_of(segment)),
                         encode_segment(segment)));
  }
  return {};
}

}  // namespace pledger::archive
