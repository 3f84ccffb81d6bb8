// References with the same plain form (notes::plain_ref) name one request. New requests get the
// plain form, but the first release put others on the ledger, and these must still be found.
#pragma once

#include "wallet/requests/request.h"
#include "wallet/store/store.h"

namespace pledger::wallet::spellings {

// Call it for each request that enters the store. It writes nothing for a plain reference.
void remember(Store& store, Operation operation, const std::string& ref);

// The other spelling that a request with this plain reference has, if there is one.
Result<std::optional<std::string>> find(const Store& store, Operation operation,
                                        const std::string& plain);

}  // namespace pledger::wallet::spellings
