// Encodes the structs whose layout depends on their format. Such a struct has a member `format`,
// and a static `layout(self, format, fields)` that passes its fields to `fields` in order.
//
// Format 1 wrote no version in these structs, and their hashes must stay as they were. So it is
// written bare, and a later format starts with a mark: seven bytes of 0xFF, and its number. No
// value of format 1 starts that way, since each starts with a hash or a small counter.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "ledger/format.h"

namespace pledger::ledger {

template <class T>
concept HasLayout = requires(T value) { T::layout(value, value.format, [](const auto&...) {}); };

// A list whose length the format fixes, and which therefore has no count before it. An empty list
// is written as zeros.
template <class List>
struct Fixed {
  List& list;
  size_t length;
};
template <class List>
Fixed(List&, size_t) -> Fixed<List>;

namespace layout_detail {

inline constexpr std::array<uint8_t, 7> kMark{0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF};

template <class Sink, class T>
void write(Sink& sink, const T& field) {
  encode_to(sink, field);
}

template <class Sink, class List>
void write(Sink& sink, const Fixed<List>& field) {
  PLEDGER_CHECK(field.list.empty() || field.list.size() == field.length);
  if (field.length == 0) return;
  const size_t bytes = field.length * sizeof(typename List::value_type);
  sink(field.list.empty() ? Bytes(bytes).data() : static_cast<const void*>(field.list.data()),
       bytes);
}

template <class T>
bool read(Decoder& decoder, T& field) {
  return decoder.read(field);
}

template <class List>
bool read(Decoder& decoder, Fixed<List>& field) {
  return decoder.read_flat(field.list, field.length);
}

}  // namespace layout_detail

// Without the mark, for rows of a file that gives their format once.
template <class Sink, HasLayout T>
void encode_unmarked(Sink& sink, Format format, const T& value) {
  T::layout(value, format,
            [&](const auto&... fields) { (layout_detail::write(sink, fields), ...); });
}

template <HasLayout T>
[[nodiscard]] bool read_unmarked(Decoder& decoder, Format format, T& value) {
  bool ok = true;
  value.format = format;
  T::layout(value, format,
            [&](auto&&... fields) { ok = ok && (layout_detail::read(decoder, fields) && ...); });
  return ok;
}

// The codec finds encode_custom and its counterpart for decoding by argument-dependent lookup.
template <class Sink, HasLayout T>
void encode_custom(Sink& sink, const T& value) {
  if (value.format != Format::v1) {
    encode_to(sink, layout_detail::kMark);
    encode_to(sink, value.format);
  }
  encode_unmarked(sink, value.format, value);
}

template <HasLayout T>
[[nodiscard]] bool read_custom(Decoder& decoder, T& value) {
  using layout_detail::kMark;
  const ByteView rest = decoder.rest();
  if (rest.size() <= kMark.size() || !std::ranges::equal(rest.first(kMark.size()), kMark)) {
    return read_unmarked(decoder, Format::v1, value);
  }
  const Format format{rest[kMark.size()]};
  decoder = Decoder(rest.subspan(kMark.size() + 1));
  return is_known(format) && format != Format::v1 && read_unmarked(decoder, format, value);
}

}  // namespace pledger::ledger
