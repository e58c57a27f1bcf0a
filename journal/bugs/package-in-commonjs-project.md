**Status: fixed.**

# CommonJS projects could not use the TypeScript package

**Found by** an independent tester (a model).

**How it showed.** TypeScript 5 with `module: commonjs` did not find the package. `require` worked only where Node.js can load an ES module with it.

**Cause.** The manifests had only `exports`, with ES modules.

**Fix.** The package has a CommonJS build with its own declarations, `main`, `types` and `typesVersions`. The conditions `module-sync` and `module` give `require`
the ES module where that works, because two copies would not share their pending barriers or error classes.

**Tests.** `the package compiles and loads with each module system` in `test/package.test.js`.
