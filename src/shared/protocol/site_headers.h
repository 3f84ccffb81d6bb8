// What relays and validators tell each other when they are in several sites.
#pragma once

namespace pledger::protocol {

// On a call that a relay passes to a validator outside its nearest site. A region that returns from
// an outage sends its whole backlog that way, so validators give such calls only the room that
// their own region leaves.
inline constexpr const char* kFromAfarHeader = "Pledger-From-Afar";

// On a validator's reply to a probe, if it has no neighbour that can co-sign or cross-check for it:
// the milliseconds that each of its records spends abroad for that. The relay counts them as
// distance.
inline constexpr const char* kTimeAbroadHeader = "Pledger-Time-Abroad";

}  // namespace pledger::protocol
