// X25519 under a secret that is used once.
#pragma once

#include "crypto/cipher.h"

namespace pledger::crypto {

struct FreshExchange {
  ExchangeKey ephemeral;
  Key shared;  // Nobody can derive it if their key is weak.
};

FreshExchange fresh_exchange(const ExchangeKey& theirs);

}  // namespace pledger::crypto
