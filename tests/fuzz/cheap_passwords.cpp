// These take the place of libsodium's Argon2, one call of which costs as much as a hundred inputs.
#include <sodium.h>

#include <string>

#include "crypto/hash.h"

namespace {

std::string cheap_hash(const char* password, size_t size) {
  using namespace pledger;
  return to_hex(crypto::hash<Digest<struct CheapTag>>("cheap", as_bytes({password, size})));
}

}  // namespace

int crypto_pwhash_argon2id_str(char* out, const char* passwd, unsigned long long passwdlen,
                               unsigned long long /*opslimit*/, size_t /*memlimit*/) {
  out[cheap_hash(passwd, passwdlen).copy(out, crypto_pwhash_argon2id_STRBYTES)] = '\0';
  return 0;
}

int crypto_pwhash_argon2id_str_verify(const char* str, const char* passwd,
                                      unsigned long long passwdlen) {
  return str == cheap_hash(passwd, passwdlen) ? 0 : -1;
}
