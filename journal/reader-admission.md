# Admitting reconnecting readers
