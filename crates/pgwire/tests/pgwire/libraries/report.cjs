// Prints one line for each call of a library, so that the lines of two servers can be compared.

exports.reportCalls = async (calls) => {
  const formatValue = (_, value) => (typeof value === 'bigint' ? `${value}n` : value);
  for (const [name, call] of Object.entries(calls)) {
    try {
      console.log(`${name}: ${JSON.stringify(await call(), formatValue)}`);
    } catch (error) {
      console.log(`${name}: ERROR ${error.cause?.message ?? error.message}`.replaceAll('\n', ' '));
    }
  }
};
