#pragma once

namespace pledger::protocol {

// On a call that a relay passes to a validator outside its nearest site. A region that returns from
// an outage sends its whole backlog that way, so validators give such calls only the room that
// their own region leaves.
inline constexpr const char* kFromAfarHeader = "Pledger-From-Afar";

}  // namespace pledger::protocol
