#include "service/clerks/sessions.h"

#include "crypto/hash.h"

namespace pledger::service {

std::string Sessions::begin(const std::string& clerk) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(sessions_, [&](const auto& entry) { return is_over(entry.second); });
  std::multimap<Instant, TokenHash> own;
  for (const auto& [hash, session] : sessions_) {
    if (session.clerk == clerk) own.emplace(session.began, hash);
  }
  if (own.size() >= kMaxPerClerk) sessions_.erase(own.begin()->second);

  std::string secret = random_token();
  sessions_[hash_token(secret)] = {clerk, loop_.now(), loop_.now()};
  return secret;
}

std::optional<std::string> Sessions::resume(std::string_view secret) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(hash_token(secret));
  if (found == sessions_.end() || is_over(found->second)) return std::nullopt;
  found->second.used = loop_.now();
  return found->second.clerk;
}

void Sessions::end(std::string_view secret) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(hash_token(secret));
}

void Sessions::end_all_of(const std::string& clerk) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(sessions_, [&](const auto& entry) { return entry.second.clerk == clerk; });
}

std::string Sessions::csrf_token(std::string_view secret) {
  return to_hex(crypto::hash<TokenHash>("pledger.csrf", as_bytes(secret)));
}

bool Sessions::is_over(const Session& session) const {
  return loop_.now() - session.used > kIdleLimit || loop_.now() - session.began > kLifetime;
}

}  // namespace pledger::service
