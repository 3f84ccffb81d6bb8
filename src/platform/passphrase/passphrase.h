// Secrets that rest under a passphrase, which comes from a file or from a command.
#pragma once

#include "config/settings.h"
#include "crypto/cipher.h"

namespace pledger::passphrase {

// One of the two is set, or neither.
struct Source {
  std::filesystem::path file;
  config::Command command;

  bool is_given() const { return !file.empty() || !command.line.empty(); }
  // For a message, such as "the passphrase in /etc/pledger/passphrase".
  std::string description() const;
};

// Without the white space around it. Fails with `weak_password` if it is too short or too long.
Result<std::string> read(const Source& source);
// It asks a command twice, since one that prints something new each time would lose the secret.
Result<std::string> read_to_seal(const Source& source);

using Salt = Blob<16, struct PassphraseSaltTag>;

struct Sealed {
  Salt salt;
  Bytes ciphertext;
};

// Argon2id, so each takes tens of milliseconds. A salt must never seal two different secrets.
Sealed seal(std::string_view passphrase, const Salt& salt, ByteView secret);
std::optional<Bytes> unseal(std::string_view passphrase, const Sealed& sealed);

}  // namespace pledger::passphrase
