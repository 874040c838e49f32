//! `#[derive(Wire)]`: a struct is its fields in order, and an enum is its variant's number, then
//! that variant's fields. Reordering either changes the format.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Data, DeriveInput, Fields, parse_macro_input};

/// Implements `sennit_wire::Wire`.
#[proc_macro_derive(Wire)]
pub fn derive_wire(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let input = parse_macro_input!(input as DeriveInput);
    let name = &input.ident;
    let (encode, decode) = match &input.data {
        Data::Struct(data) => {
            let Shape { pattern, encode, decode } = shape(&data.fields);
            (quote!(let Self #pattern = self; #encode), quote!(Ok(Self #decode)))
        }
        Data::Enum(data) => {
            let arms = data.variants.iter().zip(0u8..).map(|(variant, tag)| {
                let (variant, Shape { pattern, encode, decode }) = (&variant.ident, shape(&variant.fields));
                (
                    quote!(Self::#variant #pattern => { out.byte(#tag); #encode }),
                    quote!(#tag => Ok(Self::#variant #decode),),
                )
            });
            let (encodes, decodes): (Vec<_>, Vec<_>) = arms.unzip();
            let unknown = quote!(Err(::sennit_wire::Malformed(concat!("unknown ", stringify!(#name)))));
            (quote!(match self { #(#encodes)* }), quote!(match input.byte()? { #(#decodes)* _ => #unknown }))
        }
        Data::Union(_) => return quote!(compile_error!("a union has no encoding");).into(),
    };
    let describe = describe(&input);
    quote! {
        impl ::sennit_wire::Wire for #name {
            fn describe(schema: &mut ::sennit_wire::Schema) { #describe }

            #[inline]
            fn encode(&self, out: &mut ::sennit_wire::Encoder) { #encode }

            #[inline]
            fn decode(
                input: &mut ::sennit_wire::Decoder,
            ) -> ::core::result::Result<Self, ::sennit_wire::Malformed> { #decode }
        }
    }
    .into()
}

/// The body of `Wire::describe`.
fn describe(input: &DeriveInput) -> TokenStream {
    let group = |kind, name: &syn::Ident, parts| quote!(schema.group(#kind, stringify!(#name), |schema| { let _ = &schema; #parts }););
    let fields = |fields: &Fields| {
        let types = fields.iter().map(|field| &field.ty);
        quote!(#(<#types as ::sennit_wire::Wire>::describe(schema);)*)
    };
    match &input.data {
        Data::Struct(data) => group("struct", &input.ident, fields(&data.fields)),
        Data::Enum(data) => {
            let variants = data.variants.iter().map(|it| group("variant", &it.ident, fields(&it.fields)));
            group("enum", &input.ident, variants.collect())
        }
        Data::Union(_) => TokenStream::new(),
    }
}

/// How to take one list of fields apart, write it, and read it back.
struct Shape {
    pattern: TokenStream,
    encode: TokenStream,
    decode: TokenStream,
}

fn shape(fields: &Fields) -> Shape {
    let members: Vec<_> = fields.members().collect();
    let bindings: Vec<_> = (0..members.len()).map(|number| format_ident!("field_{number}")).collect();
    Shape {
        pattern: quote!({ #(#members: #bindings),* }),
        encode: quote!(#(::sennit_wire::Wire::encode(#bindings, out);)*),
        decode: quote!({ #(#members: ::sennit_wire::Wire::decode(input)?),* }),
    }
}
