#include "sheets/words.h"

#include "sheets/text.h"

namespace pledger::sheets {

using enum pool::Operation;

Words::Words(const Mapping& mapping)
    : verbs_{{"drawdown", {draw}},          {"draw down", {draw}},
             {"draw-down", {draw}},         {"repayment", {repay}},
             {"draw-and-pay", {pay, true}}, {"draw and pay", {pay, true}},
             {"draw & pay", {pay, true}}} {
  if (!mapping.draw_word.empty()) verbs_[fold(mapping.draw_word)] = {draw};
  if (!mapping.repay_word.empty()) verbs_[fold(mapping.repay_word)] = {repay};
}

std::optional<Verb> Words::find(std::string_view cell) const {
  const std::string word = fold(cell);
  if (const auto found = verbs_.find(word); found != verbs_.end()) return found->second;
  const auto operation = pool::parse_operation(word);
  return operation ? std::optional(Verb{*operation}) : std::nullopt;
}

}  // namespace pledger::sheets
