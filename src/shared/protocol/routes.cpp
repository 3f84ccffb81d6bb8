#include "protocol/routes.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>

#include "base/codec.h"

namespace pledger::protocol {
namespace {

constexpr std::string_view kCallPrefix = "/v1/call/";
constexpr std::string_view kUpdatesPrefix = "/v1/validators/";
constexpr std::string_view kFeedPrefix = "/v1/seals/";
constexpr std::array<std::string_view, ledger::kParts.size()> kPartNames{"scan", "detail",
                                                                         "evidence"};
constexpr std::string_view kHeaderName = "header";
constexpr std::string_view kSummaryName = "summary";
constexpr std::string_view kCertifiedSuffix = "/certified";

template <class Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return number;
}

std::string_view part_name_of(const FeedRange& range) {
  if (range.is_header_only) return kHeaderName;
  return range.is_summary ? kSummaryName : kPartNames[index_of(range.part)];
}

}  // namespace

std::string call_path(uint32_t validator) { return fmt::format("{}{}", kCallPrefix, validator); }

std::optional<uint32_t> parse_call_path(std::string_view path) {
  if (!path.starts_with(kCallPrefix)) return std::nullopt;
  return parse_number<uint32_t>(path.substr(kCallPrefix.size()));
}

std::string updates_path(uint64_t first) { return fmt::format("{}{}", kUpdatesPrefix, first); }

std::optional<uint64_t> parse_updates_path(std::string_view path) {
  if (!path.starts_with(kUpdatesPrefix)) return std::nullopt;
  return parse_number<uint64_t>(path.substr(kUpdatesPrefix.size()));
}

std::string feed_path(const FeedRange& range) {
  return fmt::format("{}{}/{}/{}{}", kFeedPrefix, range.first, range.count, part_name_of(range),
                     range.with_certificate ? kCertifiedSuffix : "");
}

std::optional<FeedRange> parse_feed_path(std::string_view path) {
  const bool with_certificate = path.ends_with(kCertifiedSuffix);
  if (with_certificate) path.remove_suffix(kCertifiedSuffix.size());
  if (!path.starts_with(kFeedPrefix)) return std::nullopt;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(path.substr(kFeedPrefix.size())), '/');
  if (words.size() != 3) return std::nullopt;
  const auto first = parse_number<ledger::SealNumber>(words[0]);
  const auto count = parse_number<uint32_t>(words[1]);
  const bool is_header_only = words[2] == kHeaderName;
  const bool is_summary = words[2] == kSummaryName;
  const auto* part =
      is_header_only || is_summary ? kPartNames.begin() : std::ranges::find(kPartNames, words[2]);
  if (!first || *first == 0 || *first > UINT64_MAX - kMaxFeedSeals || !count || *count == 0 ||
      *count > kMaxFeedSeals || part == kPartNames.end() ||
      (with_certificate ? part != kPartNames.begin() : is_summary)) {
    return std::nullopt;
  }
  return FeedRange{*first,         *count,           ledger::kParts[part - kPartNames.begin()],
                   is_header_only, with_certificate, is_summary};
}

void append_feed_file(Bytes& body, ByteView file) { append_encoded(body, file); }

Result<std::vector<ByteView>> split_feed_files(ByteView body) {
  std::vector<ByteView> files;
  while (!body.empty()) {
    Decoder decoder(body);
    uint32_t size = 0;
    if (!decoder.read(size) || size > decoder.rest().size()) {
      return fail("malformed", "the feed's reply is cut short");
    }
    files.push_back(decoder.rest().first(size));
    body = decoder.rest().subspan(size);
  }
  return files;
}

}  // namespace pledger::protocol
