// The one binary layout, for everything that is hashed, encrypted, stored or sent.
//
// A value has exactly one encoding: integers and enums little-endian at their own width, bool as
// 0 or 1, structs and arrays field by field, vectors and strings behind a 32-bit count, optionals
// and variants behind one byte. So the order of a struct's fields is part of its format.
// An enum needs `constexpr E last_value(E)` beside it, and values that count up from 0.
// A type with a layout of its own has `encode_custom` and `read_custom` beside it.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <memory>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger {

static_assert(std::endian::native == std::endian::little);

namespace codec_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
inline constexpr bool kIsArray = false;
template <class T, size_t N>
inline constexpr bool kIsArray<std::array<T, N>> = true;

// Types whose memory is their encoding, and for which every bit pattern is valid.
template <class T>
inline constexpr bool kIsFlat = std::is_integral_v<T> && !std::is_same_v<T, bool>;
template <size_t N, class Tag>
inline constexpr bool kIsFlat<Blob<N, Tag>> = true;
template <class T, size_t N>
inline constexpr bool kIsFlat<std::array<T, N>> = kIsFlat<T>;

template <class T>
inline constexpr bool kIsList = kIs<T, std::vector> || std::is_same_v<T, std::string>;

}  // namespace codec_detail

// Passes the encoding of `value` to `sink(const void*, size_t)`, piece by piece.
template <class Sink, class T>
void encode_to(Sink& sink, const T& value) {
  using namespace codec_detail;
  if constexpr (kIsFlat<T> || std::is_enum_v<T> || std::is_same_v<T, bool>) {
    sink(&value, sizeof value);
  } else if constexpr (requires { encode_custom(sink, value); }) {
    encode_custom(sink, value);
  } else if constexpr (kIsList<T> || std::is_same_v<T, ByteView>) {
    encode_to(sink, static_cast<uint32_t>(value.size()));
    if constexpr (kIsFlat<typename T::value_type>) {
      if (!value.empty()) sink(value.data(), value.size() * sizeof value[0]);
    } else {
      for (const auto& item : value) encode_to(sink, item);
    }
  } else if constexpr (kIsArray<T>) {
    for (const auto& item : value) encode_to(sink, item);
  } else if constexpr (kIs<T, std::optional>) {
    encode_to(sink, value.has_value());
    if (value) encode_to(sink, *value);
  } else if constexpr (kIs<T, std::variant>) {
    encode_to(sink, static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& choice) { encode_to(sink, choice); }, value);
  } else if constexpr (kIs<T, std::shared_ptr>) {
    encode_to(sink, *value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_to(sink, field); });
  }
}

template <class... Ts>
size_t encoded_size(const Ts&... values) {
  size_t total = 0;
  auto count = [&](const void*, size_t size) { total += size; };
  (encode_to(count, values), ...);
  return total;
}

template <class... Ts>
void append_encoded(Bytes& out, const Ts&... values) {
  size_t at = out.size();
  out.resize(at + encoded_size(values...));
  auto copy = [&](const void* data, size_t size) {
    std::memcpy(out.data() + at, data, size);
    at += size;
  };
  (encode_to(copy, values), ...);
}

template <class... Ts>
Bytes encode(const Ts&... values) {
  Bytes out;
  append_encoded(out, values...);
  return out;
}

// Reads values from untrusted bytes. Memory use is bounded by a multiple of the input's size.
class Decoder {
 public:
  explicit Decoder(ByteView input) : rest_(input) {}

  ByteView rest() const { return rest_; }

  template <class T>
  [[nodiscard]] bool read(T& value) {
    using namespace codec_detail;
    if constexpr (kIsFlat<T>) {
      return take(&value, sizeof value);
    } else if constexpr (requires { read_custom(*this, value); }) {
      return read_custom(*this, value);
    } else if constexpr (std::is_same_v<T, bool>) {
      return read_bounded<uint8_t>(value, true);
    } else if constexpr (std::is_enum_v<T>) {
      return read_bounded<std::make_unsigned_t<T>>(value, last_value(T{}));
    } else if constexpr (kIsList<T>) {
      return read_list(value);
    } else if constexpr (kIsArray<T>) {
      for (auto& item : value) {
        if (!read(item)) return false;
      }
      return true;
    } else if constexpr (kIs<T, std::optional>) {
      bool present = false;
      value.reset();
      return read(present) && (!present || read(value.emplace()));
    } else if constexpr (kIs<T, std::variant>) {
      return read_choice(value, std::make_index_sequence<std::variant_size_v<T>>{});
    } else if constexpr (kIs<T, std::shared_ptr>) {
      auto fresh = std::make_shared<std::remove_const_t<typename T::element_type>>();
      value = fresh;
      return read(*fresh);
    } else if constexpr (std::is_empty_v<T>) {
      return true;
    } else {
      bool ok = true;
      boost::pfr::for_each_field(value, [&](auto& field) { ok = ok && read(field); });
      return ok;
    }
  }

  // Reads `count` items whose memory is their encoding.
  template <class List>
  [[nodiscard]] bool read_flat(List& list, size_t count) {
    using Item = typename List::value_type;
    static_assert(codec_detail::kIsFlat<Item>);
    if (count * sizeof(Item) > rest_.size()) return false;
    list.resize(count);
    return take(list.data(), count * sizeof(Item));
  }

 private:
  bool take(void* out, size_t size) {
    if (size > rest_.size()) return false;
    if (size > 0) std::memcpy(out, rest_.data(), size);
    rest_ = rest_.subspan(size);
    return true;
  }

  template <class Raw, class T>
  bool read_bounded(T& value, T last) {
    Raw raw = 0;
    if (!read(raw) || raw > static_cast<Raw>(last)) return false;
    value = static_cast<T>(raw);
    return true;
  }

  template <class List>
  bool read_list(List& list) {
    using Item = typename List::value_type;
    uint32_t count = 0;
    if (!read(count) || count > rest_.size()) return false;
    list.clear();
    if constexpr (codec_detail::kIsFlat<Item>) {
      return read_flat(list, count);
    } else {
      list.reserve(std::min<size_t>(count, rest_.size() / sizeof(Item) + 1));
      while (list.size() < count) {
        if (!read(list.emplace_back())) return false;
      }
      return true;
    }
  }

  template <class Variant, size_t... kIndex>
  bool read_choice(Variant& value, std::index_sequence<kIndex...>) {
    uint8_t index = 0;
    return read(index) && ((index == kIndex && read(value.template emplace<kIndex>())) || ...);
  }

  ByteView rest_;
};

// Decodes exactly one value: bytes left over are an error.
template <class T>
Result<T> decode(ByteView input) {
  T value{};
  Decoder decoder(input);
  if (!decoder.read(value) || !decoder.rest().empty()) {
    return fail("malformed", "the bytes are cut short, too long or not in the expected format");
  }
  return value;
}

// A format's first byte is its version.
template <class T>
Bytes encode_versioned(uint8_t version, const T& value) {
  return encode(version, value);
}

template <class T>
Result<T> decode_versioned(uint8_t version, ByteView input) {
  if (input.empty()) return fail("malformed", "the input is empty");
  if (input[0] != version) {
    return fail("unknown_version", "format version " + std::to_string(input[0]) +
                                       " is not known; this release reads version " +
                                       std::to_string(version));
  }
  return decode<T>(input.subspan(1));
}

}  // namespace pledger
