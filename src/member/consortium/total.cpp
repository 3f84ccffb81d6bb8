#include "consortium/total.h"

#include <fmt/format.h>

#include "consortium/json.h"
#include "consortium/sums.h"
#include "ledger/act_times.h"

namespace pledger::consortium {
namespace {

using crypto::Point;

constexpr uint64_t kClockSlackMs = 5 * 60'000;

uint64_t closing_time(const ledger::Fields& fields, const Sum& sum) {
  return time_of_act(fields, sum.closing_act).value();
}

// The number of the sum that a period's end is about.
size_t sum_at(const ledger::Fields& fields, std::span<const Sum> sums, const PeriodEnd& end) {
  size_t number = 0;
  while (number + 1 < sums.size() && sums[number].closing_act != end.act &&
         closing_time(fields, sums[number]) < end.unix_time_ms) {
    ++number;
  }
  return number;
}

crypto::CiphertextBytes value_of(const ledger::Fields& fields, const Sum& sum) {
  return decode<crypto::CiphertextBytes>(fields.value(pool::contract(), sum.field))
      .value_or(crypto::CiphertextBytes{});
}

const std::string& name_of(const PublicView& view, const Opener& opener) {
  return view.pool->registry().members().at(opener.bank).name;
}

Bytes share_context(const PublicView& view, ledger::SealNumber seal,
                    const crypto::CiphertextBytes& value) {
  return encode(as_bytes("share"), view.pool->scope(), seal, value);
}

// A sum starts from nothing, so its start is as good as a decryption, whether or not there was one.
bool is_too_soon(const ledger::Fields& fields, const PeriodEnd& end,
                 std::span<const PeriodEnd> earlier) {
  const auto is_near = [&](uint64_t time_ms) {
    return end.unix_time_ms < time_ms + decryption_interval_ms(fields);
  };
  return std::ranges::any_of(sums_of(fields),
                             [&](const Sum& sum) {
                               return sum.closing_act != 0 && sum.closing_act != end.act &&
                                      is_near(closing_time(fields, sum));
                             }) ||
         std::ranges::any_of(earlier, [&](const PeriodEnd& other) {
           return !other.too_soon && is_near(other.unix_time_ms);
         });
}

std::string why_no_share(const PublicView& view, const Sum& sum, const notes::SpendingKey& key) {
  const notes::Member* member = view.pool->registry().find(address_of(notes::viewing_key(key)));
  if (member == nullptr || std::ranges::count(sum.openers, member->id, &Opener::bank) == 0) {
    return "this wallet holds no part of the key to the pool's total at that seal, so the total "
           "opens without a share from it";
  }
  return "the pool's total at that seal is under this bank's earlier key: give the share from a "
         "wallet that has the old seed. Once the banks enact `new-sum`, this wallet can give the "
         "shares of later periods";
}

auto bad_share(const Share& share) {
  return fail("bad_share",
              fmt::format("the share of {} is false, or is for another seal", share.bank));
}

Result<Point> open_sum(const PublicView& view, const Sum& sum, const crypto::CiphertextBytes& value,
                       std::span<const Share> shares) {
  const crypto::Ciphertext total = crypto::Ciphertext::decode(value).value();
  std::map<std::string, Point> given;
  for (const Share& share : shares) {
    const auto opener = std::ranges::find(sum.openers, share.bank,
                                          [&](const Opener& one) { return name_of(view, one); });
    const std::optional<Point> point = Point::decode(share.point);
    if (opener == sum.openers.end() || !point ||
        !has_equal_logs(share.proof, Point::decode(opener->key).value(), total.ephemeral, *point,
                        share_context(view, share.seal, value))) {
      return bad_share(share);
    }
    given[share.bank] = *point;
  }
  Point message = total.masked;
  std::vector<std::string> missing;
  for (const Opener& opener : sum.openers) {
    const std::string& bank = name_of(view, opener);
    if (!given.contains(bank)) missing.push_back(bank);
    message = message - given[bank];
  }
  if (missing.empty()) return message;
  return fail("missing_share", fmt::format("the total stays closed without the share of {}",
                                           fmt::join(missing, ", ")));
}

}  // namespace

std::optional<PeriodEnd> period_ended_by(const ledger::SealHeader& header,
                                         const ledger::Fields& fields,
                                         std::span<const PeriodEnd> earlier) {
  const ByteView named = fields.value(pool::contract(), ledger::kPeriodEndField);
  if (named.empty()) return std::nullopt;
  const Result<Naming> naming = decode<Naming>(named);
  if (!naming || header.unix_time_ms < naming->unix_time_ms ||
      std::ranges::count(earlier, naming->act, &PeriodEnd::act) > 0) {
    return std::nullopt;
  }
  PeriodEnd end{naming->act, header.number, header.unix_time_ms};
  const std::vector<Sum> sums = sums_of(fields);
  end.outstanding = value_of(fields, sums[sum_at(fields, sums, end)]);
  end.too_soon = is_too_soon(fields, end, earlier);
  return end;
}

Result<> check_period_may_end(const PublicView& view, std::span<const PeriodEnd> earlier) {
  const auto naming = decode<Naming>(view.fields.value(pool::contract(), ledger::kPeriodEndField));
  if (naming && naming->unix_time_ms > view.unix_time_ms) {
    return fail("too_soon", "a period is to end at " + format_time(naming->unix_time_ms) +
                                "; start the new sum an interval after that");
  }
  if (!is_too_soon(view.fields, {.unix_time_ms = view.unix_time_ms}, earlier)) return {};
  return fail("too_soon",
              "the last period ended too lately, so the present sum could never be opened");
}

Result<Share> give_share(const PublicView& view, const PeriodEnd& end,
                         const notes::SpendingKey& key, uint64_t now_ms) {
  const std::vector<Sum> sums = sums_of(view.fields);
  const size_t number = sum_at(view.fields, sums, end);
  const crypto::Scalar secret = opener_secret(key);
  const auto self = std::ranges::find(sums[number].openers, Point::generator_times(secret).encode(),
                                      &Opener::key);
  if (self == sums[number].openers.end())
    return fail("not_allowed", why_no_share(view, sums[number], key));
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
  return Share{end.seal, name_of(view, *self), (ephemeral * secret).encode(),
               prove_equal_logs(secret, ephemeral, share_context(view, end.seal, end.outstanding)),
               number};
}

Result<> check_apart_from(const PublicView& view, const PeriodEnd& end,
                          std::span<const SharedTotal> shared) {
  const uint64_t interval_ms = decryption_interval_ms(view.fields);
  for (const auto& [time_ms, outstanding] : shared) {
    const auto [earlier, later] = std::minmax(time_ms, end.unix_time_ms);
    if (outstanding == end.outstanding || later - earlier >= interval_ms) continue;
    return fail("too_soon",
                fmt::format("this wallet gave its share for an end at {}, which a recovery has "
                            "lost. The two totals would show the deals between them, so end the "
                            "next period an interval after this one",
                            format_time(time_ms)));
  }
  return {};
}

Result<Combined> combine_shares(const PublicView& view, const PeriodEnd& end,
                                std::span<const Share> shares) {
  const std::vector<Sum> sums = sums_of(view.fields);
  const size_t last = sum_at(view.fields, sums, end);
  std::vector<std::vector<Share>> by_sum(last + 1);
  for (const Share& share : shares) {
    if (share.sum > last || (share.sum == last && share.seal != end.seal)) return bad_share(share);
    by_sum[share.sum].push_back(share);
  }
  Combined combined;
  for (size_t number = last + 1; number-- > 0;) {
    const Sum& sum = sums[number];
    if (number < last && by_sum[number].empty()) {
      combined.since_unix_ms = closing_time(view.fields, sum);
      break;
    }
    const Result<Point> point = open_sum(
        view, sum, number == last ? end.outstanding : value_of(view.fields, sum), by_sum[number]);
    PLEDGER_TRY(point);
    combined.point = combined.point + *point;
  }
  return combined;
}

}  // namespace pledger::consortium
