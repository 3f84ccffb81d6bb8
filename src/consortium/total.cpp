#include "consortium/total.h"

#include <fmt/format.h>

#include <map>

#include "consortium/json.h"

namespace pledger::consortium {
namespace {

using crypto::Point;

constexpr uint64_t kClockSlackMs = 5 * 60'000;

// The founding banks' keys, by name.
std::map<std::string, Point> openers_of(const PublicView& view) {
  std::map<std::string, Point> openers;
  for (const auto& [key, value] : view.fields.entries(pool::contract(), pool::kOpenersField)) {
    const notes::MemberId id = decode<notes::MemberId>(key.item.value()).value();
    openers[view.pool->registry().members().at(id).name] =
        Point::decode(decode<crypto::PointBytes>(*value).value()).value();
  }
  return openers;
}

Bytes share_context(const PublicView& view, const PeriodEnd& end) {
  return encode(as_bytes("share"), view.pool->scope(), end.seal, end.outstanding);
}

bool is_too_soon(uint64_t time_ms, const ledger::Fields& fields,
                 std::span<const PeriodEnd> earlier) {
  const auto interval_ms =
      decode<uint64_t>(fields.value(pool::contract(), pool::kOpeningIntervalField));
  return !interval_ms || std::ranges::any_of(earlier, [&](const PeriodEnd& end) {
    return !end.too_soon && time_ms - end.unix_time_ms < *interval_ms;
  });
}

}  // namespace

std::optional<PeriodEnd> period_ended_by(const ledger::SealHeader& header,
                                         const ledger::Fields& fields,
                                         std::span<const PeriodEnd> earlier) {
  const ByteView named = fields.value(pool::contract(), pool::kPeriodEndField);
  if (named.empty()) return std::nullopt;
  const Result<Naming> naming = decode<Naming>(named);
  if (!naming || header.unix_time_ms < naming->unix_time_ms ||
      (!earlier.empty() && earlier.back().act >= naming->act)) {
    return std::nullopt;
  }
  const auto outstanding =
      decode<crypto::CiphertextBytes>(fields.value(pool::contract(), pool::kOutstandingField));
  return PeriodEnd{naming->act, header.number, header.unix_time_ms,
                   outstanding.value_or(crypto::CiphertextBytes{}),
                   is_too_soon(header.unix_time_ms, fields, earlier)};
}

Result<Share> give_share(const PublicView& view, const PeriodEnd& end,
                         const notes::SpendingKey& key, uint64_t now_ms) {
  const Result<notes::Membership> self = view.pool->registry().membership(key);
  PLEDGER_TRY(self);
  if (!openers_of(view).contains(self->member.name)) {
    return fail("not_allowed", "only a founding bank has a share of the key to the pool's total");
  }
  if (end.too_soon) {
    return fail("too_soon",
                fmt::format("seal {} is closer to the last period's end than the genesis allows",
                            end.seal));
  }
  if (end.unix_time_ms > now_ms + kClockSlackMs) {
    return fail("too_soon",
                fmt::format("seal {} is dated {}, which is still ahead by this wallet's clock",
                            end.seal, format_time(end.unix_time_ms)));
  }
  const Point ephemeral = crypto::Ciphertext::decode(end.outstanding).value().ephemeral;
  const crypto::Scalar secret = opener_secret(key);
  return Share{end.seal, self->member.name, (ephemeral * secret).encode(),
               prove_equal_logs(secret, ephemeral, share_context(view, end))};
}

Result<Point> combine_shares(const PublicView& view, const PeriodEnd& end,
                             std::span<const Share> shares) {
  const crypto::Ciphertext total = crypto::Ciphertext::decode(end.outstanding).value();
  const std::map<std::string, Point> openers = openers_of(view);
  std::map<std::string, Point> given;
  for (const Share& share : shares) {
    const auto opener = openers.find(share.bank);
    const std::optional<Point> point = Point::decode(share.point);
    if (opener == openers.end() || !point ||
        !has_equal_logs(share.proof, opener->second, total.ephemeral, *point,
                        share_context(view, end))) {
      return fail("bad_share", fmt::format("the share of {} is false, or is not for seal {}",
                                           share.bank, end.seal));
    }
    given[share.bank] = *point;
  }
  Point message = total.masked;
  std::vector<std::string> missing;
  for (const auto& [bank, key] : openers) {
    if (!given.contains(bank)) missing.push_back(bank);
    message = message - given[bank];
  }
  if (!missing.empty()) {
    return fail("missing_share", fmt::format("the total stays closed without the share of {}",
                                             fmt::join(missing, ", ")));
  }
  return message;
}

}  // namespace pledger::consortium
