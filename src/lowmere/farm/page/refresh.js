// Loads the page again every two minutes, but not once the farmer has begun to fill in a form.

const REFRESH_MS = 120_000;
const timer = setTimeout(() => location.assign("/"), REFRESH_MS);
addEventListener("input", () => clearTimeout(timer));
