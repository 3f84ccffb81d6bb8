// Walks whatever base/codec.h can encode.
#pragma once

#include "base/codec.h"
#include "ledger/fields.h"
#include "ledger/layout.h"

namespace pledger::sim {

using codec_detail::kIs;

template <class T>
inline constexpr bool kIsLeaf =
    codec_detail::kIsFlat<T> || std::is_enum_v<T> || std::is_same_v<T, bool> || std::is_empty_v<T>;

// Visits the parts that `value` has itself, but not theirs. It passes over a record's format, and
// the lists whose length that fixes.
template <class T, class Visit>
void for_each_part(T& value, Visit visit) {
  if constexpr (kIsLeaf<T>) {
    return;
  } else if constexpr (ledger::HasLayout<T>) {
    const auto unless_fixed = [&]<class Field>(Field& field) {
      if constexpr (!kIs<Field, ledger::Fixed>) visit(field);
    };
    T::layout(value, value.format, [&](auto&&... fields) { (unless_fixed(fields), ...); });
  } else if constexpr (codec_detail::kIsList<T> || codec_detail::kIsArray<T>) {
    for (auto& item : value) visit(item);
  } else if constexpr (kIs<T, std::optional>) {
    if (value) visit(*value);
  } else if constexpr (kIs<T, std::variant>) {
    std::visit(visit, value);
  } else if constexpr (kIs<T, std::shared_ptr>) {
    auto copy = std::make_shared<std::remove_const_t<typename T::element_type>>(*value);
    visit(*copy);
    value = copy;
  } else if constexpr (std::is_same_v<T, ledger::Fields>) {
    std::vector<ledger::FieldChange> entries = std::exchange(value, {}).entries();
    visit(entries);
    for (const ledger::FieldChange& entry : entries) value.apply(entry);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { visit(field); });
  }
}

// Visits every part, at any depth, that `visit` takes. The innermost come first.
template <class T, class Visit>
void for_each_within(T& value, const Visit& visit) {
  if constexpr (!std::is_same_v<T, Bytes>) {
    for_each_part(value, [&](auto& part) { for_each_within(part, visit); });
  }
  if constexpr (std::is_invocable_v<Visit, T&>) visit(value);
}

}  // namespace pledger::sim
