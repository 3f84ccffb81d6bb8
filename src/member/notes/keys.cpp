#include "notes/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "crypto/hash.h"
#include "crypto/random.h"
#include "notes/token.h"

namespace pledger::notes {
namespace {

constexpr std::string_view kSeedKind = "pledger-seed";
constexpr std::string_view kViewingKeyKind = "pledger-viewing-key";

struct RevealedViewingKey {
  Authority authority;
  crypto::KeyBytes nullifier;
  crypto::KeyBytes own;
  crypto::KeyBytes exchange;
};

RevealedViewingKey reveal(const ViewingKey& key) {
  return {key.authority, key.nullifier.reveal(), key.own.reveal(), key.exchange.reveal()};
}

// `size` is that of a whole token. With none of this kind, it gives nothing.
Result<std::string> only_token_in(std::string_view page, std::string_view kind, size_t size) {
  std::string text;
  std::vector<size_t> ends_of_words;
  for (const auto word : absl::StrSplit(std::string(page), absl::ByAnyChar(" \t\r\n\f\v"))) {
    text += absl::AsciiStrToLower(word);
    ends_of_words.push_back(text.size());
  }
  const size_t start = text.find(kind);
  if (start != text.rfind(kind))
    return fail("bad_key", "this has more than one " + std::string(kind));
  if (start == std::string::npos) return "";
  // It may be broken across lines, but ends where a word does.
  const auto end = std::ranges::lower_bound(ends_of_words, std::min(start + size, text.size()));
  return text.substr(start, *end - start);
}

}  // namespace

Seed random_seed() { return Seed(crypto::random<Digest<SeedTag>>()); }

SpendingKey spending_key(const Seed& seed) {
  return SpendingKey(crypto::hash<Digest<SpendingKeyTag>>("spending key", seed.reveal()));
}

crypto::Key derive_key(std::string_view purpose, const SpendingKey& key) {
  return crypto::Key(
      crypto::hash<crypto::KeyBytes>("derived key", as_bytes(purpose), key.reveal()));
}

ViewingKey viewing_key(const SpendingKey& key) {
  return {crypto::hash<Authority>("authority", key.reveal()), derive_key("nullifier", key),
          derive_key("own", key), derive_key("exchange", key)};
}

Address address_of(const ViewingKey& key) { return crypto::hash<Address>("address", reveal(key)); }

PublicKeys public_keys(const ViewingKey& key) {
  return {address_of(key), crypto::exchange_key(key.exchange)};
}

std::string export_seed(const Seed& seed) { return to_token(kSeedKind, seed.reveal()); }

Result<Seed> import_seed(std::string_view text) {
  return from_token<Digest<SeedTag>>(kSeedKind, text).map([](const auto& bytes) {
    return Seed(bytes);
  });
}

std::string export_viewing_key(const ViewingKey& key) {
  return to_token(kViewingKeyKind, encode(reveal(key)));
}

Result<ViewingKey> import_viewing_key(std::string_view text) {
  return from_token<RevealedViewingKey>(kViewingKeyKind, text).map([](const auto& key) {
    return ViewingKey{key.authority, crypto::Key(key.nullifier), crypto::Key(key.own),
                      crypto::Key(key.exchange)};
  });
}

Result<Seed> find_seed(std::string_view text) {
  return only_token_in(text, kSeedKind, export_seed({}).size()).and_then(import_seed);
}

Result<ViewingKey> find_viewing_key(std::string_view text) {
  return only_token_in(text, kViewingKeyKind, export_viewing_key({}).size())
      .and_then(import_viewing_key);
}

}  // namespace pledger::notes
