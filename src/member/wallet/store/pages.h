// A store's pages as SQLCipher encrypts them, with the settings in database.cpp.
#pragma once

#include <optional>

#include "crypto/cipher.h"

namespace pledger::wallet {

inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kPageSaltBytes = 16;  // They begin page 1, in the clear.

// SQLite's files hold their numbers in this form.
uint32_t big_endian_at(ByteView bytes, size_t offset);

class PageKeys {
 public:
  PageKeys(const crypto::Key& key, ByteView salt);

  // Whether this was written as the page of that number, under these keys.
  bool is_sound(ByteView page, uint32_t number) const;
  // What `PRAGMA application_id` would read from this page 1, if it is sound.
  std::optional<uint32_t> application_id(ByteView first_page) const;

 private:
  crypto::Key key_;
  crypto::Key hmac_key_;
};

}  // namespace pledger::wallet
