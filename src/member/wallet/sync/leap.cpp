#include "wallet/sync/leap.h"

#include "base/check.h"

namespace pledger::wallet {

Result<SharedSeal> Leap::Stop::view(const SharedSeal& before) const {
  const ledger::SealHeader partial{.number = number,
                                   .unix_time_ms = unix_time_ms,
                                   .end = end,
                                   .format = before->header.format,
                                   .outlines = outlines};
  auto view =
      view_after(before->ledger, before, {partial, {{}, changes, acts}}, TreeStep({.size = end}));
  PLEDGER_TRY(view);
  return std::make_shared<const SealView>(std::move(*view));
}

Result<SharedSeal> Leap::view(const SharedSeal& before) const {
  PLEDGER_CHECK(!stops.empty() && stops.back().number == header.number);
  std::vector<SharedSeal> passed;
  SharedSeal last = before;
  for (const Stop& stop : std::span(stops).first(stops.size() - 1)) {
    PLEDGER_TRY(
        stop.view(last).map([&](const SharedSeal& view) { last = passed.emplace_back(view); }));
  }
  auto view =
      view_after(before->ledger, last, {header, {{}, stops.back().changes, stops.back().acts}},
                 TreeStep::over(before->tree.frontier(), cover));
  PLEDGER_TRY(view);
  view->passed = std::move(passed);
  return std::make_shared<const SealView>(std::move(*view));
}

}  // namespace pledger::wallet
