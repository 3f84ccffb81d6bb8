#include "contracts/pool/rules/place.h"

#include <fmt/format.h>

#include <charconv>

#include "notes/ref.h"

namespace pledger::pool {

std::string to_string(const Place& place) {
  return fmt::format("P{}-{}", place.position, place.index);
}

std::optional<Place> parse_place(std::string_view text) {
  const size_t dash = text.find('-');
  if (!text.starts_with('P') || dash == std::string_view::npos) return std::nullopt;
  Place place;
  std::from_chars(text.data() + 1, text.data() + dash, place.position);
  std::from_chars(text.data() + dash + 1, text.data() + text.size(), place.index);
  return to_string(place) == text ? std::optional(place) : std::nullopt;
}

std::string respell_id(std::string_view text) {
  return notes::normalise_ref(text).map(notes::plain_ref).value_or("");
}

}  // namespace pledger::pool
