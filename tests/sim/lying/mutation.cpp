#include "sim/lying/mutation.h"

#include <boost/mp11/algorithm.hpp>

#include "sim/lying/parts.h"

namespace pledger::sim {
namespace {

constexpr size_t kValuesRemembered = 48;
// Beyond every limit on a list in a message.
constexpr size_t kLongList = validator::kMaxIdsInMessage + 1;
constexpr size_t kMostBytesOfList = 1 << 20;

template <class Visit>
void for_each_flat_list(validator::Message& message, const Visit& visit) {
  for_each_within(message, [&]<class Item>(std::vector<Item>& list) {
    if constexpr (codec_detail::kIsFlat<Item>) visit(list);
  });
}

}  // namespace

template <class T>
void Mutator::collect(T& value) {
  if constexpr (codec_detail::kIsFlat<T>) {
    std::vector<Bytes>& seen = seen_[sizeof value];
    if (value == T{}) return;
    (seen.size() < kValuesRemembered ? seen.emplace_back() : dice_.pick(seen)) = encode(value);
  } else if constexpr (!std::is_same_v<T, Bytes>) {
    for_each_part(value, [this](auto& part) { this->collect(part); });
  }
}

uint64_t Mutator::number_near(uint64_t number) {
  if (dice_.one_in(2)) return number + dice_.any_of({-1, 1, -1, 1, -2, 2, -10, 10, 1000});
  return dice_.any_of<uint64_t>({0, 1, dice_.below(12), UINT8_MAX, INT32_MAX, UINT32_MAX,
                                 uint64_t{1} << dice_.below(64), INT64_MAX, UINT64_MAX - 1,
                                 UINT64_MAX, dice_.next()});
}

template <class T>
void Mutator::change_flat(T& value) {
  std::vector<Bytes>& seen = seen_[sizeof value];
  if (!seen.empty() && dice_.one_in(std::is_integral_v<T> ? 4 : 2)) {
    value = decode<T>(dice_.pick(seen)).value();
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(number_near(static_cast<std::make_unsigned_t<T>>(value)));
  } else {
    Bytes bytes = encode(value);
    dice_.pick(bytes) ^= 1;
    value = dice_.one_in(4) ? T{} : decode<T>(bytes).value();
  }
}

template <class T>
void Mutator::invent(T& value) {
  if constexpr (codec_detail::kIsFlat<T>) {
    change_flat(value);
  } else if constexpr (std::is_same_v<T, bool>) {
    value = dice_.one_in(2);
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(number_near(0) % (static_cast<uint64_t>(last_value(T{})) + 1));
  } else if constexpr (codec_detail::kIsList<T>) {
    value.resize(dice_.below(4));
  } else if constexpr (kIs<T, std::optional>) {
    value = dice_.one_in(2) ? T{} : T(std::in_place);
  } else if constexpr (kIs<T, std::variant>) {
    constexpr size_t kChoices = std::variant_size_v<T>;
    boost::mp11::mp_with_index<kChoices>(dice_.below(kChoices),
                                         [&](auto index) { value.template emplace<index>(); });
  } else if constexpr (kIs<T, std::shared_ptr>) {
    value = std::make_shared<typename T::element_type>();
  }
  if constexpr (std::is_same_v<T, order::Command>) {
    value.bytes = encode_command(invent_command());
  } else {
    for_each_part(value, [this](auto& part) { this->invent(part); });
  }
}

template <class List>
void Mutator::change_list(List& list) {
  if (list.empty() || dice_.one_in(10)) {
    list.resize(list.size() + 1);
    return invent(list.back());
  }
  const auto item = dice_.pick(list);
  switch (dice_.below(12)) {
    case 0:
      return list.resize(dice_.below(list.size()));
    case 1:
      list.erase(list.begin() + dice_.below(list.size()));
      return;
    case 2:
      return list.push_back(item);
    case 3:
      return std::swap(list.front(), dice_.pick(list));
    case 4:
      return list.resize(std::min(kLongList, kMostBytesOfList / (encoded_size(item) + 1)), item);
    default:
      return change(dice_.pick(list));
  }
}

template <class T>
void Mutator::change(T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = !value;
  } else if constexpr (codec_detail::kIsList<T>) {
    change_list(value);
  } else if constexpr (std::is_same_v<T, order::Command>) {
    auto command = validator::decode_command(value.bytes);
    if (!command || dice_.one_in(10)) return change(value.bytes);
    change(*command);
    value.bytes = encode_command(*command);
  } else {
    // A large part has more in it to change.
    const auto weight_of = [](const auto& part) {
      return 4 + std::min<size_t>(encoded_size(part), 96);
    };
    size_t total = 0;
    for_each_part(value, [&](const auto& part) { total += weight_of(part); });
    if (total == 0 || dice_.one_in(kIs<T, std::optional> ? 3 : 20)) return invent(value);
    size_t drawn = dice_.below(total);
    for_each_part(value, [&, this](auto& part) {
      const size_t weight = weight_of(part);
      if (drawn < weight) this->change(part);
      drawn -= weight;  // It wraps, so no later part is drawn.
    });
  }
}

void Mutator::learn(validator::Message message) { collect(message); }

void Mutator::mutate(validator::Message& message) { change(message); }

void Mutator::mutate(order::Payload& payload) { change(payload); }

bool Mutator::inflate(validator::Message& message, size_t bytes) {
  const size_t room = bytes - std::min(bytes, encode_message(message)->size());
  size_t lists = 0;
  for_each_flat_list(message, [&](auto&) { ++lists; });
  if (lists == 0) return false;
  size_t drawn = dice_.below(lists);
  for_each_flat_list(message, [&](auto& list) {
    if (drawn-- == 0) list.resize(list.size() + room / sizeof list.front());
  });
  return true;
}

validator::Message Mutator::invent_message() {
  validator::Message message;
  invent(message);
  return message;
}

validator::Command Mutator::invent_command() {
  validator::Command command;
  invent(command);
  return command;
}

}  // namespace pledger::sim
