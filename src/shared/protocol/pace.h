// The pace: the least gap between the starts of one wallet's transactions that are not full.
// Validators and relays publish the pace that they can bear, and it is the same for every wallet.
#pragma once

#include "base/loop.h"
#include "crypto/cipher.h"

namespace pledger::protocol {

// A server that has capacity to spare leaves it out. It is a header, and not a field of the Reply,
// since a wallet refuses a Reply that is longer than it expects.
inline constexpr const char* kPaceHeader = "Pledger-Pace";

// A wallet takes any longer one for this.
inline constexpr Duration kSlowestPace = std::chrono::seconds(8);

// A relay's, on its replies to requests for seals, is a decimal number of milliseconds.
// Both readers give zero for a header that is missing or malformed.
std::string write_pace(Duration pace);
Duration read_pace(std::string_view header);

// A validator's is encrypted to the call, so that a relay cannot speak for many validators.
std::string encrypt_pace(const crypto::Key& reply_key, Duration pace);
Duration open_pace(const crypto::Key& reply_key, std::string_view header);

// On a validator's reply to a call, while its links to the others limit what it takes. Whatever a
// wallet sent to another region, or read from one, would cross those links too, so it stays at
// home. It is encrypted as the pace is.
inline constexpr const char* kLinksFullHeader = "Pledger-Links-Full";
std::string encrypt_links_full(const crypto::Key& reply_key);
bool open_links_full(const crypto::Key& reply_key, std::string_view header);

}  // namespace pledger::protocol
