// An order to wire holds only as of its reading, since the acceptance may be cancelled. So whatever
// shows one reads it again and again, and it lapses if that fails or the tab is hidden.
const lifeMs = 8000;
const lapsed = { by: "unknown", message: "Do not wire it until the wallet has confirmed it again." };

// Call it with requests that have just been read. `redraw` must show the newest reading.
export function letOrdersLapse(requests, redraw) {
  const orders = requests.map(({ wire }) => wire).filter((wire) => wire?.by === "you");
  if (orders.length === 0) return;
  setTimeout(() => {
    for (const order of orders) Object.assign(order, lapsed);
    redraw();
  }, lifeMs);
}
