#include "protocol/summary_base.h"

namespace pledger::protocol {
namespace {

struct SummaryBase {
  ledger::OutlineHash outlines;
  ledger::Cover tree;
};

}  // namespace

std::string write_summary_base(const ledger::OutlineHash& outlines, const ledger::Cover& tree) {
  return to_hex(encode(SummaryBase{outlines, tree}));
}

bool follows_base(const ledger::Summary& summary, std::string_view base) {
  const auto given = decode<SummaryBase>(from_hex(base).value_or(Bytes{}));
  return given && given->tree.begin == 0 && given->tree.is_well_formed() &&
         follows(summary, {.number = summary.first() - 1, .outlines = given->outlines},
                 frontier_of(given->tree));
}

}  // namespace pledger::protocol
