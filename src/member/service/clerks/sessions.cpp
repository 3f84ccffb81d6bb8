#include "service/clerks/sessions.h"

#include <algorithm>

#include "crypto/hash.h"

namespace pledger::service {
namespace {

// Handing over each use would cost a write for each call.
using Coarse = std::chrono::minutes;

struct SavedSession {
  std::string clerk;
  int64_t began_ms = 0;
  int64_t used_ms = 0;
  std::string why_ended;
};

}  // namespace

std::string Sessions::begin(const std::string& clerk) {
  const std::scoped_lock lock(mutex_);
  // A clerk who comes back on the next day can still be told why the session ended.
  std::erase_if(sessions_, [&](const auto& entry) {
    return loop_.now() - entry.second.began > 8 * kLifetime;
  });
  std::multimap<std::pair<bool, Instant>, TokenHash> own;  // Those that have ended go first.
  for (const auto& [hash, session] : sessions_) {
    if (session.clerk == clerk) own.emplace(std::pair(is_live(session), session.began), hash);
  }
  if (own.size() >= kMaxPerClerk) sessions_.erase(own.begin()->second);

  std::string secret = random_token();
  sessions_[hash_token(secret)] = {clerk, loop_.now(), loop_.now()};
  note_change();
  return secret;
}

std::optional<std::string> Sessions::resume(std::string_view secret) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(hash_token(secret));
  if (found == sessions_.end() || !is_live(found->second)) return std::nullopt;
  if (floor<Coarse>(found->second.used) != floor<Coarse>(loop_.now())) note_change();
  found->second.used = loop_.now();
  return found->second.clerk;
}

void Sessions::end(std::string_view secret) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(hash_token(secret));
  note_change();
}

void Sessions::end_all_of(const std::string& clerk, std::string_view why) {
  const std::scoped_lock lock(mutex_);
  for (auto& [hash, session] : sessions_) {
    if (session.clerk == clerk && session.why_ended.empty()) session.why_ended = why;
  }
  note_change();
}

std::string Sessions::why_ended(std::string_view secret) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(hash_token(secret));
  if (found == sessions_.end()) {
    return "the wallet restarted, or you signed in or out elsewhere";
  }
  const Session& session = found->second;
  if (!session.why_ended.empty()) return session.why_ended;
  return loop_.now() - session.began > kLifetime ? "it had lasted 12 hours"
                                                 : "the page was not in use for 30 minutes";
}

bool Sessions::is_anyone_signed_in() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(sessions_, [this](const auto& each) { return is_live(each.second); });
}

std::string Sessions::csrf_token(std::string_view secret) {
  return to_hex(crypto::hash<TokenHash>("pledger.csrf", as_bytes(secret)));
}

bool Sessions::is_live(const Session& session) const {
  return session.why_ended.empty() && loop_.now() - session.used <= kIdleLimit &&
         loop_.now() - session.began <= kLifetime;
}

HandoverPart::Rows Sessions::rows(const Calendar& calendar) {
  const std::scoped_lock lock(mutex_);
  Rows rows;
  for (const auto& [hash, session] : sessions_) {
    rows[encode(hash)] =
        encode(SavedSession{session.clerk, calendar.to_unix_ms(session.began),
                            calendar.to_unix_ms(floor<Coarse>(session.used)), session.why_ended});
  }
  return rows;
}

Result<> Sessions::take_row(ByteView key, ByteView value, const Calendar& calendar) {
  const auto hash = decode<TokenHash>(key);
  PLEDGER_TRY(hash);
  const std::scoped_lock lock(mutex_);
  return decode<SavedSession>(value).map([&](const SavedSession& saved) {
    sessions_[*hash] = {saved.clerk, calendar.to_instant(saved.began_ms),
                        calendar.to_instant(saved.used_ms), saved.why_ended};
  });
}

}  // namespace pledger::service
